Fixed. **O2922: an app that had had its last turn was restored as if it had not, so a service got its final report twice.**

Found by a model, while closing and restoring a JavaScript app whose `closing` failed. It takes no fault: a session that was saved before is closed without flags, has its last turn, waits as `unsaved`, and is saved as the command advises.

## Cause
`BaseMetadata::into_restored` kept `closing_time` and dropped `finishing`, the only record of the last turn.

## Fix
It keeps `closing_time` only if that turn is still owed, which needs no new format. `restore` says that the app has had it, and `had_last_turn` is in its JSON. An upgrade gives the new version a last turn of its own.

The restored session takes inputs, since that is what a restore is for. The other course was to withhold the last turn from a close that will stop at `unsaved`. But then no session with a nightly save would ever file its report. And a last turn's own call is enough to make a session `unsaved`, so that could not have been the whole fix.

## Tests
`audit/cases/run O2922`, whose demand [was changed](../replaced-tests.md#o2922s-case), and `a_restored_app_is_owed_a_last_turn_only_if_it_has_not_had_one`.
