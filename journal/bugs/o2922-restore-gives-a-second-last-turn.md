Open. **O2922: an app that has had its last turn is restored as if it had not. It takes inputs again and gets a second last turn, so a service gets its final report twice.** No command warns of it.

- **Promise.** A close gives one last turn, after the last input and timer ([services](../../docs/services.md#the-last-turn)). `App::closing` in the Rust SDK says "No input follows".
- **Trigger.** No fault. A session that has been saved before is closed without flags. Its app has the last turn and files its report. The session then waits as `unsaved`, and the command advises `close --save`. That save is restored.
  The same follows any other close that ends as `unsaved`, for which [a restore is the documented way](../../docs/sessions.md#closing) to give the app the answers that it has missed.
- **Harm.** The two reports have different keys, so even a service that honours keys files both. An app that has released its state in `closing` is given inputs. A save from `close --save` alone has neither problem, and the operator cannot tell the two kinds of save apart.
- **Cause.** `BaseMetadata::into_restored` in `restore.rs` keeps `closing_time` and drops `finishing`, which is the only record of `Step::LastTurn`. `Ledger::owes_last_turn` is then true again.
- **Suggested fix.** Carry "has had its last turn" into the restored ledger, and give no second one. Have `restore` say so, in its text and in JSON. If such a session may take inputs, say that in services.md and in the SDKs.

Found by a model, while closing and restoring a JavaScript app whose `closing` failed. The case showed it in every run. The control leaves out the close without flags.

    audit/cases/run O2922
