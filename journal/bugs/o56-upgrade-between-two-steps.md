Fixed. **O56: an upgrade of a busy JavaScript app lost what a handler had stored.** Its client had the app's answer, no failure was reported, and the new version lacked it.

## How it showed
Found by a tester of the clients, with no fault. One input wakes another's handler, which is two promise jobs from its write, and the batch ends with the waking turn. 9 of 10 upgrades lost a note.

## Cause
Woken handlers run in the next turn, before any other event, but an upgrade did not wait for that. `statite_export` then ran their jobs in between its own, so some ran after `exportData` had returned.
A handler that `exportData` itself woke did the same. And a job that had suspended the session by running out failed every upgrade too.

## Fix
- The source finishes an event's steps before it upgrades, and takes no other event meanwhile (`Pipeline::upgrade`). That holds for any app that uses `turn_continues`.
  It does not wait if the session is suspended, or for more than 4,096 batches, since such an app needs its upgrade.
- The JavaScript runtime drops any jobs that are still left, and runs none once `exportData` has its result. Their inputs are unfinished, so the upgrade reports them as failed.

## Cost
An upgrade waits for the steps. A source that has run no batch yet logs an empty one first, to learn whether there are any. A handler that `exportData` wakes and does not await no longer runs.

## Tests
The story `an_upgrade_waits_for_the_steps_of_an_event_unless_they_never_end`, and `wasm_toolchain_no_handler_runs_once_the_data_has_been_exported` and `wasm_toolchain_a_handler_that_runs_out_does_not_fail_the_upgrade_too`,
all failed without the fix. `audit/cases/javascript/js_upgrade_between_two_steps.py` is the tester's.

## Attacks
The tests include an `exportData` that is async, that wakes handlers, that awaits them, and that throws. An app that is upgraded while suspended in a step exports its state as of that step.

A tester ran 13 upgrades under 3,412 notes while the source was killed or frozen every few seconds. Each note was either answered and kept, or reported and absent.
But a handler that `exportData` woke could be both ([O72](o72-export-handles-a-failed-input.md)).
