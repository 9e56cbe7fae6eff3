Fixed. **O175: if a source was lost during a call that then ran for over 25 s, a plain 409 for its repeat reached the app,** although the effect was applied later.

## Cause
A request may take 5 minutes, but a conflict after a lost answer was doubted for only 25 s, so that true conflicts would not wait long. That bought time with a wrong answer.

The first verdict was that it had to stay. In one history the lost request ended with a true 409, and in another it is still running, and the service gives the same bytes in both.
But the two do differ once the request's time limit has passed.

## Fix
The doubt lasts as long as a request may. With only that change, every true conflict after a slow call or an unreachable service would have waited 5 minutes with no fault, since those counted as lost answers too.
So a host now says which of three things happened: an answer was lost, a request is still open, or none is open. Open requests travel in fences and reports, by term, until their host says that they have ended.

A flag that tells the app "this may not be the answer" was considered. Apps that do not read it would still be misled, and the next effect would still overtake.

## Cost
A plain 409 that is true waits 5 minutes, in place of 25 s, if the effect was unanswered when its source was lost. So do the effects behind it, and `status` reports a stuck call.
With no fault a slow true conflict no longer waits at all, where it waited 25 s.

A 502 or 503 within a second keeps the doubt of 25 s. That is how gateways say that a service is down, which is common, and HTTP defines 503 as not handled.

## Tests
In `audit/cases/effects/repeated_calls.py`, `a_killed_source_and_a_long_call` gave the app 409 without the fix, and the two slow true conflicts came too late.
`a_true_conflict_is_believed_in_the_end` stated the 25 s, and now states the 5 minutes.
