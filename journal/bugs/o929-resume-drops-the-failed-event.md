Fixed. **O929: `resume` dropped the answer or timer on which the app had failed, and did not say so.**

Found by a review of the code and the journal, and then reproduced.

## Cause
Only an app with `statite_retry` had its failed events kept.

## Fix
They are kept for other apps too, and tried again after the resumption, which `resume` says. The failed turn's tape begins with a mark for this, so earlier logs replay as they ran.

An event that fails again suspends the session again, and only `resume --drop-event` drops it. So does `resume` while the event awaits the hosts' memory, as documented.

An app with `statite_retry` that holds all of its inputs back has been promised that it will not get the event again, and fails those inputs, which tells their clients. Its event is kept for a new version.

## Cost
`resume` alone no longer gets a session past an event on which its app always fails.

## Tests
`audit/cases/run O929`, and `an_event_whose_turn_failed_reaches_the_next_version_unless_the_log_has_it_as_dropped`.
