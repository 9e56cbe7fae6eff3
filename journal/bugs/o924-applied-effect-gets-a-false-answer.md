Fixed. **O924: a gateway's prompt 502, or its own repeat, gave a false 409 even if the service said "in progress".**

Found by a review of the code and the journal, and then reproduced. A tester who followed up others' leads found the repeat, also with nginx.

## Cause
A prompt 502 or 503 left a doubt of only 25 s. An answer that said "running" was believed unless the host knew of an earlier request.

## Fix
By [one rule](../repeated-calls.md#one-rule-by-when-a-request-was-sent), every lost answer is doubted for 5 minutes. A 409 or 423 with `Retry-After` is never final, and other answers that say "running" start the doubt by themselves.

The last form was a gateway that repeats by itself, before a service that answers the repeat with a bare 409. The host sees the same bytes as for a true conflict, for as long as the first request runs.
It was first declared outside the fault model, since the only cure makes every true conflict wait 5 minutes. That put speed before a right answer.
Now the first conflict starts the doubt, unless the service's entry has `retrying_gateway = false`. A wait of a few seconds would have passed the case, and only moved the bug.

Left: a service that runs for over 5 minutes, or that answers a running key with an ordinary error.

## Cost
By default every true bare 409 or 423 holds later effects, and a close, for 5 minutes.
A true bare 409 after a 502 or 503 waits 5 minutes, in place of 25 s. So does a true error that has `Retry-After` or words such as "in progress". A true 409 with `Retry-After` is a stuck call until the service changes it.

## Tests
`audit/cases/run O924`, and the seeded `the_app_gets_each_real_answer_in_order`. Two unit tests stated the 25 s and that a first "running" is believed, and now state the new rule. `and_the_service_answers_with_a_bare_409` shows the last form, as does the seeded `the_app_gets_each_real_answer_behind_a_gateway_that_repeats_before_a_bare_409`.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It is: `a_gateway_may_have_passed_a_request_on_however_soon_it_answers` checks the 300 s to the second, as it did the 25 s. The longer wait is the fix.
