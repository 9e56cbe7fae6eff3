Fixed. **O2682: a restore says that nothing happened after the save, although calls to named services were made, and the restored app makes them again.** O2643 is the same bug.

Two models found it independently. A timer sent an order after a save. The restore said "The original acknowledged nothing after the save", and the server got the order twice. `resume --all` passed over a copy that had made only calls in the same way.

## Cause
`Progress` counted inputs and effects. The restore's report and the list of later owners each compared those two numbers by themselves, so nothing failed when calls were added.

## Fix
`Progress` counts calls, and `Progress::beyond` is the only comparison. See [one account](../one-account.md). The command warns before the copy starts, and `resume --all` refuses.
A tombstone of version 6, or of a session that has not been raised to 7, has no count. That reads as "an unknown number of calls", and as `null` in JSON.

The app still makes the order again: it is a new call of an app that has gone back in time. The operator is now told.

## Cost
Two bytes or so in a tombstone. Every restore of a session below version 7 warns, even if its app can make no call, since an upgrade after the save could have changed that.

## Tests
`audit/cases/saves/restore_hides_calls_to_services.py`, and `calls_that_a_record_of_version_6_does_not_count_are_unknown_and_never_none`.
