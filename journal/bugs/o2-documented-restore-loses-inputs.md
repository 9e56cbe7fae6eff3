Fixed. **O2: the documented way to restore lost inputs.** Save, close and restore dropped all that was acknowledged between the first two.

## How it showed

Under 1,000 inputs a second, the restored session lacked 1,077 of 3,088 acknowledged inputs. It said so only after the original had been deleted.
The case is `audit/cases/documented_restore_loses_inputs.py`.

## Cause

A session ran on after its save, and a close knew nothing of saves. No command stopped the turns without also deleting the state ten seconds later.

## Fix

The ledger records what has been saved (`Saving`), and the last entry with an input, an effect or an upgrade. A closing session whose last save lacks
one of those stops, tells its clients how far they got, and waits as `unsaved`. The hosts decide this in the order of the log, so it has no race
with clients, and it survives handovers and power cuts.

- `session close --save DIR` logs that a save is awaited, stops the turns, saves, and logs that. Only then is the session deleted. The page now gives this and `restore`.
- The old three commands lose nothing: the close exits with 1 and keeps the session, and the restore is refused. `--discard-unsaved` and `--force` override that.
- `close --save` can be cut short at any point and repeated. A save marks its directory as unfinished, and a later one clears such a directory.

A refusal by `restore` alone was considered. It comes too late, because the close has deleted the inputs by then.

A session with no source cannot log a save. `session save` then says that the save is unconfirmed, that it was not logged, and to close only with `--save`.
A confirmed save that cannot be logged within 10 s exits with 1.

## Cost

A new note in the log, two fields in the ledger, a request, and the state `unsaved`. A save costs one entry. A session that was once saved and has been used since
needs `--save` or `--discard-unsaved` to be closed.

## Tests

In `crates/cli/tests/operator/saves.rs`, `the_documented_way_to_restore_loses_nothing_under_load` reads its commands from the page, and
`a_close_keeps_a_session_that_has_taken_inputs_since_its_save` runs the old three. With the old page and no hold, the first found fewer inputs in the restored
session than were acknowledged, and the second printed `turbine-7 is closed`. The story `a_close_keeps_what_the_last_save_lacks_through_a_handover_and_a_power_cut` found
the session deleted. The first case now has 2,134 of 2,134 inputs.

## Attacks

None yet.
