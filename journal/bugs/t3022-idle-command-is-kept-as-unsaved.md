Fixed. **T3022: a plain close cannot close an idle WASI command that polls with a timeout. It stops as `unsaved`, with one false "unfinished input" for each client.** `58693543` closed it.

- **Promise.** A session that was never saved is kept only for a failure, or for unfinished inputs or jobs ([sessions](../../docs/sessions.md#closing)).
- **Trigger.** No fault. The program has answered its only input, and waits for the next in `poll` with a timeout, as most event loops do. Two more clients only watch.
- **Harm.** The command exits with 1 and says "its app is left with 3 unfinished inputs". It happens at every close of such a program. The HTTP API has no flag that gets past `unsaved`, and `close --all` stops at the first one.
  The changelog's cure is to end long polls in the last turn, which a command does not have.
- **Cause.** At a close, `finish_entry` in `machine.rs` gives every client a ticket if the command `is_amid_input`, which any sleeping one is. That only served to end its clients with `discarded`.
  The fix of [O2769](o2769-close-abandons-inputs.md) brought it in: `Ledger::owed` counts every ticket as an unfinished input, and `needs_save` keeps the session for it.
- **Fix.** A command that has read all its input and waits for more gets another ticket at the close, which `owed` does not count. Its clients end as before, and a command with lines left is still kept.
- **Left.** An app that uses ticket 2⁶⁴ − 1 for an input of its own would not be kept for that input.

Found by a model that tested the fixes since `58693543`.

    audit/cases/run T3022
