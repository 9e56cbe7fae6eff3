Fixed. **T3023: a WASI command that was busy at a `close --save` carries a false "unfinished input" into the restored session for good, so a plain close never closes that one.** `58693543` closed it.

- **Promise.** A session that was never saved is kept only for a failure, or for unfinished inputs or jobs ([sessions](../../docs/sessions.md#closing)).
- **Trigger.** No fault. The program is sleeping, writing or has input left to read when `close --save` comes. The restored program finishes that, answers more inputs, and blocks in `read`.
- **Harm.** The close exits with 1, and the session waits as `unsaved` because "its app is left with 1 unfinished input". The HTTP API has no flag that gets past that. The advice to save and restore carries the ticket on again.
- **Cause.** The tickets that a close makes for a command, as in [T3022](t3022-idle-command-is-kept-as-unsaved.md), go into the save. `Clients::expected_after_restore` keeps them in `former.tickets`, and a command never ends a ticket.
  They did no harm until the fix of [O2769](o2769-close-abandons-inputs.md) counted them in `Ledger::owed`. By reading, saves of earlier releases have them too.
- **Fix.** A restore drops the tickets of a command that was busy at the close.
- **Left.** A command that `58693543` has restored already keeps them, and needs `--discard-unsaved` at its close.

Found by a model that tested the fixes since `58693543`.

    audit/cases/run T3023
