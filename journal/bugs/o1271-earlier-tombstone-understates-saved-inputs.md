Fixed. **O1271: a tombstone from `193c9407` still tells a late client `closed` with too low a `saved_through`.**

- **Promise.** sessions.md#closing: a client that may lack acknowledgements is told `discarded` and never `closed`.
- **Trigger.** A headset misses its last acknowledgements, `193c9407` closes the session, and the headset returns after the upgrade.
- **Harm.** It is told that 1 input is saved where the save has 11, so it would repeat ten to the restored session.
- **Cause.** The fix of O1163 reads the stored `last_failed_input` as `last_input`, and takes an unlisted client to lack nothing, also in records of version 4.
- **Runs.** It failed in every run, once with both binaries live. The control passes.

Found by the tester of the operator's tools.

    audit/cases/run O1271

## Fix
A tombstone's total, less the inputs that it lists by client, leaves those that could be anyone's. A client is told `closed` only if it has had that many acknowledged beyond its listed ones.
A new tombstone lists every input, so nothing has to tell the two kinds apart.

## Cost
If an earlier release closed a session in which several clients sent inputs, a client that returns after the upgrade is told `discarded`, although it may lack nothing.
