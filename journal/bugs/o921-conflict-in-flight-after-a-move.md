Fixed. **O921: a planned move during a call of over 5 s gave the app 409 for an effect that was applied.**

Found by the tester of clients and connectors. With a move every 10 s, 20 of 355 slow calls got it.

## Cause
The successor asked whether an earlier request was open when its repeat's 409 arrived. The first request had ended while that was on its way.

## Fix
By [one rule](../repeated-calls.md#one-rule-by-when-a-request-was-sent), an answer is judged by what was open when its request was sent. That holds for a 202 or any rejection too, since a service may tell a repeat 500.

## Cost
One more request. If the old source is lost with its slow request open, the successor's 202 or rejection waits for up to 5 minutes.

## Tests
`audit/cases/run O921`, and the seeded `the_app_gets_each_real_answer_in_order`.
