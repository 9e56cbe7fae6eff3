Fixed. **H1182: an app whose bundle takes over 30 s on the operator's link cannot be saved or deployed, and `close --save` leaves its session stopped.**

**Promise.** `session save` works in any state if one host answers (saving.md), and a bundle may have 64 MiB (manifest.md).

**Trigger.** No fault. An app has 12 MiB of assets, and the operator's link carries 3 Mbit/s. By arithmetic, a bundle of 64 MiB fails below 18 Mbit/s.

**Harm.** `close --save` stops the session's turns, and then prints nothing and makes no save. The session stays `unsaved`, so nothing is lost. A plain `save` was still running after 300 s. `deploy` says "no host answers", and `session create` says "host 0 does not answer", of healthy hosts. As many bytes of state are saved over the same link.

**Cause.** By reading: bases and logs go in parts of 1 MiB, but `Call::GetBundle` and `Call::PutBundle` carry a whole bundle. `Operator::exchange_until` in `admin/src/exchange.rs` gives each call 30 s, whatever its progress. `archive/save.rs` then begins again for each holder, each plan and each of four attempts. `restore` uploads by the same call.

**Runs.** It failed in 5 of 5 runs. The control, with the bytes in the state, always passed.

Found by the tester of operators' tools, disks and signals.

## Fix
Any call whose connection has carried 64 more frames of data, in either direction, gets its time again. That is about 20 kbit/s for each host. A command's own `--wait` still ends it.

## Cost
A host that takes a large call and then never answers is waited for twice as long.

## Test
`audit/cases/run H1182`.
