*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O451: every command dialled every process.** With 1,200 hosts `status` took 10 to 20 s and called healthy hosts dead, and `session create` took 30 s or failed.

## Cause
Commands were written before stations, when only a crew knew of its session. Each wait asked everybody again, and each dead host cost 1.6 s every time.

## Fix
[finding-sessions.md](../finding-sessions.md).

## Tests
`commands_on_one_session_do_not_dial_every_host` in `audit/cases/large_clusters.py` listens at the addresses of two thirds of the hosts. `benches/constellation` has the times.
