Open. **T3022: a plain close cannot close an idle WASI command that polls with a timeout. It stops as `unsaved`, with one false "unfinished input" for each client.** `58693543` closed it.

- **Promise.** A session that was never saved is kept only for a failure, or for unfinished inputs or jobs ([sessions](../../docs/sessions.md#closing)).
- **Trigger.** No fault. The program has answered its only input, and waits for the next in `poll` with a timeout, as most event loops do. Two more clients only watch.
- **Harm.** The command exits with 1 and says "its app is left with 3 unfinished inputs". It happens at every close of such a program. The HTTP API has no flag that gets past `unsaved`, and `close --all` stops at the first one.
  The changelog's cure is to end long polls in the last turn, which a command does not have.
- **Cause.** At a close, `finish_entry` in `machine.rs` gives every client a ticket if the command `is_amid_input`, which any sleeping one is. That only served to end its clients with `discarded`.
  The fix of [O2769](o2769-close-abandons-inputs.md) brought it in: `Ledger::owed` counts every ticket as an unfinished input, and `needs_save` keeps the session for it.
- **Suggested fix.** Do not count the tickets that a close itself has made, which gives the behaviour of `58693543`. Or keep the session only if the program has input left to read, and count that as one.
  Changing `is_amid_input` would change what old logs replay to.
- **Tried.** Another ticket for a command whose `stdin.is_awaited`. But `poll` does not set that, and the state cannot tell a program that polls its input from one that sleeps before it answers. That needs a new field in the base's header.

Found by a model that tested the fixes since `58693543`.

    audit/cases/run T3022
