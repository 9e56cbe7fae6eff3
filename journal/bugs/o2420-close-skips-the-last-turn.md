Fixed. **O2420: a close skips the app's last turn if the app cannot run at that instant, and does not say so.** [The manual](../../docs/services.md#the-last-turn) excepts only `--force` and `--save`.

- **Trigger.** A plain `session close` reaches a source whose recovery is not confirmed yet, as in the first seconds after a power cut. Or the session is suspended. By reading, a copy that an overloaded host has paused does the same.
- **Harm.** `statite_closing` never runs, so a final report is never sent. The session is deleted with the state that the report was to be made from, and the command prints that it is closed and exits with 0.
- **Cause.** `LifeCycle::finish_and_close` stops the turns for good unless the app can run now. It waits for a recovery only if the close had been logged before it. `Ledger::untold` does not count a last turn that is due.
- **Fix.** A close during a recovery that nobody disputes now waits to give the last turn. In every other case in which turns stop without it, `Untold` says so, and the session waits as `unsaved` unless a save holds its state.
  A paused source is not waited for, since closing sessions is how an operator ends an overload. Apps with no last turn close as before.

Found in a model's record of clients under random faults, in one of the first 70 plain closes.

    audit/cases/run O2420
