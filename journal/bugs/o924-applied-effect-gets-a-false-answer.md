Outside the fault model. **O924: a gateway's prompt 502, or its own repeat, gave a false 409 even if the service said "in progress".**

Found by a review of the code and the journal, and then reproduced. A tester who followed up others' leads found the repeat, also with nginx.

## Cause
A prompt 502 or 503 left a doubt of only 25 s. An answer that said "running" was believed unless the host knew of an earlier request.

## Fix
By [one rule](../repeated-calls.md#one-rule-by-when-a-request-was-sent), every lost answer is doubted for 5 minutes. A 409 or 423 with `Retry-After` is never final, and other answers that say "running" start the doubt by themselves.

One form is left: a gateway repeats by itself, and the service answers that with a bare 409. The host sees the same bytes as for a true conflict.
Repeats get those bytes too, for as long as the first request runs, which may be 5 minutes. So a host that gives the app a first bare 409 any sooner is wrong in one of the two histories.
Waiting that long would stop a session's effects for 5 minutes at every true conflict, with no fault and no gateway. The documents promise such a conflict at once, and `a_conflict_is_believed_at_once_unless_an_earlier_request_may_be_running` demands it.
A wait of a few seconds would pass the case, whose order takes 2 s, and only move the bug. Neither was built.
So this form is a limit of the fault model, which no host can remove while it gives true conflicts at once. [The service's page](../../docs/outside-service.md#conflicts) requires `Retry-After` behind such a gateway.

## Cost
A true bare 409 after a 502 or 503 waits 5 minutes, in place of 25 s. So does a true error that has `Retry-After` or words such as "in progress". A true 409 with `Retry-After` is a stuck call until the service changes it.

## Tests
`audit/cases/run O924`, and the seeded `the_app_gets_each_real_answer_in_order`. Two unit tests stated the 25 s and that a first "running" is believed, and now state the new rule. `and_the_service_answers_with_a_bare_409` shows what is open, and is expected to fail.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It is: `a_gateway_may_have_passed_a_request_on_however_soon_it_answers` checks the 300 s to the second, as it did the 25 s. The longer wait is the fix.
