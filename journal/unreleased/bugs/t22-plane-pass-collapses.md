*This is about commit `b38d524f`, which [was never released](../README.md).*

Open for the pause, and otherwise fixed. **T22: a plane pass of 200 sessions refused 17 to 148 of them, where `171906a` refused 0 to 8.** On a slower machine it collapsed, and 81 were never served again. No check of safety failed.

An independent review of `bf8c219` saw it in three pairs of three, in a scenario like `plane-pass.toml`.

## Cause
Once the machine was saturated, round trips outlasted the lease, the wait for a voter and the wait for a donor. Each of those timeouts caused more work: an election, a new member, or another cut of a base.

## Fix
All three stretch while the whole crew is late, and no host is then replaced for being slow. [The journal](../../not-collapsing.md) has the trace and the figures.

## Tests
`a_silent_voter_is_waited_for_longer_while_every_host_is_late` fails without it. `hosts_that_are_all_starved_do_not_replace_each_other` allows 40 bases, and its run took 56 without it.
`scenarios/starved-pass.toml` runs it on real processes.

## Runs with and without link priority
`plane-pass.toml` was cut to 122 s, with no fault, on two seeds. No run had a refusal, so the collapse was not reproduced. Each filled a machine of 32 cores, and failed the check of a complete record.

| Build | Pause p95, ms |
|---|---|
| `befd53dd` | 97, 138 |
| Pieces beside QUIC and the new live path, without priority | 150, 151 |
| The same with `link_priority` | 98, 71 |

The longer pause without priority is not explained. One run with priority still dropped 9 MiB of live traffic.
