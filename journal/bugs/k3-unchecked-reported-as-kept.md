Fixed. **K3: the checker reported promises as kept that it had not checked.** A session that was refused at the end of a run kept promise 12 with
inputs unserved, promise 6 with no final state compared, and promise 11 with a refusal that never ended.

## How it showed
Found by the independent review of `171906a`.

By reading `crates/check`, and then with records of a session that never reopens.

## Cause
A refusal rightly stops the checker from calling these broken. But only missing outputs and effects were counted as unchecked, so the rest showed as
kept.

## Fix
Inputs that were never served, a final state that was never shown and a refusal that had not ended now count as unchecked, so the report says "not
tested". A refusal needs no end once the session's data has been destroyed. One that is overdue at the end of the record was already a violation, and
its message now says that it never ended.

## Cost
A run in which a session is closed before it has shown its final state now reports promise 6 as not tested. Whether a run passes is unchanged.

## Tests
`inputs_that_wait_behind_a_refusal_at_the_end_are_not_reported_as_served`, `a_final_state_that_was_never_shown_is_not_reported_as_equal` and
`a_refusal_that_never_ends_is_reported_as_such`, in `crates/check/tests/promises/endings.rs`. Without the fix they printed "promise 12 is reported as
kept", and the same for 6 and 11. `a_session_that_never_served_tests_only_its_refusal` expected promise 11 to be kept, and now expects it not to be
tested.

## Attacks
In a run of the lab, two hosts of a crew lost their disks, and two sessions stayed refused to the end. Promises 6 and 12 were reported as not tested, with the counts, and 11 as kept, since the data had been destroyed.
With the whole cluster killed and then back before the record ended, every input was served and all three were kept.
