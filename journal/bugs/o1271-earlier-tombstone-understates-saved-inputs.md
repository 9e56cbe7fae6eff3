Open. **O1271: a tombstone from `193c9407` still tells a late client `closed` with too low a `saved_through`.**

- **Promise.** sessions.md#closing: a client that may lack acknowledgements is told `discarded` and never `closed`.
- **Trigger.** A headset misses its last acknowledgements, `193c9407` closes the session, and the headset returns after the upgrade.
- **Harm.** It is told that 1 input is saved where the save has 11, so it would repeat ten to the restored session.
- **Cause.** The fix of O1163 reads the stored `last_failed_input` as `last_input`, and takes an unlisted client to lack nothing, also in records of version 4.
- **Runs.** It failed in every run, once with both binaries live. The control passes.

- **Fix to try.** Such a tombstone has only the total of all clients' inputs. It could answer `closed` only to a client that has had that many acknowledged. That needs a way to tell it from a new one, and would tell most clients of a shared session `discarded`.

Found by the tester of the operator's tools.

    audit/cases/run O1271
