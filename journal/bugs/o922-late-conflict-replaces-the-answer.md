Fixed. **O922: with no move, a slow call's real 202 or 303 was replaced by its repeat's 409.**

Found by the tester of clients and connectors. It showed in 13 of 380 slow calls.

## Cause
While another request was open, the host threw away any answer that was no plain success, and passed on whichever came last.

## Fix
The host reports every request's end, and [one rule](../repeated-calls.md#one-rule-by-when-a-request-was-sent) keeps the first request's answer until the repeats have ended.

## Cost
None is known.

## Tests
`audit/cases/run O922`, and the seeded `the_app_gets_each_real_answer_in_order`.
