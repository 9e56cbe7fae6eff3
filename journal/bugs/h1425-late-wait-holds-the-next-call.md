Fixed. **H1425: a repeat's `Retry-After` that arrives just after its call's answer holds the next effect, and `status` is content.**

- **Promise.** docs/outside-service.md: the wait "ends if an earlier request gets the answer", and `status` fails for a stuck call. H1256 is claimed fixed.
- **Trigger.** No fault. A call takes over 5 s. Its first request succeeds while the repeat's 409 with `Retry-After`, which the page advises, is still on its way. The app makes its next effect after that.
- **Harm.** That effect and all later ones are not sent for the whole wait, up to an hour. `status` exits with 0 and there is no stuck call.
- **Cause,** from reading. `Attempts::on_answer` calls `learn_from`, which sets `not_before`, before it checks `is_unanswered`. `on_call` never clears it for a new effect, and `stuck` needs `began`.
- **Runs.** It failed 3 of 3, and its control passed each time. `662efd6b` fails in either order of the answers.

Found by the tester of effects and apps.

## Fix
A wait belongs to the call that awaits its answer. One that arrives after that answer is ignored, also if the answer came to a former source, and none holds a later effect.

## Cost
The service gets the next effect sooner than its late answer asked. It can put that one off too, which shows as a stuck call.

## Tests
`a_wait_that_arrives_after_its_calls_answer_holds_nothing_up`, and:

    audit/cases/run late_wait_holds_the_next_call
