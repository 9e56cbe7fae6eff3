Fixed. **O2270: after a far handover with no fault, the successor could call an effect that the old source had just called.** The key was the same, so a service that honours keys applied it once. Calls to named services were not affected.

Found by the lead, in seed 48000000246, one of 2,500 fresh ones.

## Cause
The fence said that the old source's request was open. It went through the site, and overtook a report that the same host had sent over the mesh two terms earlier, as a follower.
That report knew of no request, which the successor took for the end of this one.

## Fix
Every report says in which term its host last knew of a request. One whose term is earlier than the fence's ends no wait.

## Test
`a_report_from_before_a_call_does_not_end_the_wait_for_it`.
