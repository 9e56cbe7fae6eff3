Fixed. **O3021: a close that misses the session's last seconds says that its app "is left with 3 unfinished inputs", although it finished them all.** An operator who then enters those orders by hand doubles them.

- **Promise.** A close names the inputs and jobs that its app is left with ([sessions](../../docs/sessions.md#closing)).
- **Trigger.** `close --wait 2m` is paused, or hears nothing, from the start of the close until the session is deleted. That is about 11 s after it has closed.
- **Cause.** `Closer::close` in `commands/session/close.rs` keeps the last status that it saw when it finds the session deleted. `close` prints that status's debts as final, under "Its turns had stopped".
  The fix of [O2769](o2769-close-abandons-inputs.md) brought it in: inputs and jobs are counted while turns still run, and the answers that `58693543` named were counted only once they had stopped.
  `unfinished_inputs` and `unfinished_jobs` in JSON come from the same status. So does "Call 1 to orders is being sent", which the command also prints of the closed session.
- **Fix.** If the session was deleted before the command saw it closed or `unsaved`, the command names no inputs, jobs or open calls. It still names what the app can no longer be told.

Found by a model that tested the fixes since `58693543`.

    audit/cases/run O3021
