Fixed. **O923: a connection that broke within the body gave a false 409, and the next effect overtook.**

Found by the tester of clients and connectors.

## Cause
A request counted as ended once its status line had come, although a service may stream its body while it works.

## Fix
By [one rule](../repeated-calls.md#one-rule-by-when-a-request-was-sent), a body that breaks off is a lost answer.

## Cost
A true bare 409 whose body breaks once waits 5 minutes.

## Tests
`audit/cases/run O923`, and the seeded `the_app_gets_each_real_answer_in_order`.
