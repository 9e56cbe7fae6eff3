Fixed. **H1256: the `Retry-After` of a running key outlives that key's answer. Later effects are not called for that long, and nothing is shown as stuck.**

**Promise.** Q63 and Q105: a call with no final answer for 10 s is shown as stuck, and `status` fails. Q60: `Retry-After` delays the repeat of the call that got it.

**Trigger.** No fault. A call takes over 5 s, so the host repeats it. The service answers the repeat as `docs/outside-service.md` advises, with 409 and `Retry-After`, here the 300 s that a request may take. The first request succeeds 1 s later, and the app gets its 201.

**Harm.** The next effect, which has another key, is not sent to the idle service. The case watches for 20 s. By reading, it lasts for the rest of the wait, up to an hour, and a planned handover carries it on. `status` exits with 0, and `session show` has no stuck call.

**Cause.** In `crates/protocol/src/attempts.rs`, `learn_from` puts every `Retry-After` into `not_before`, and nothing clears that when the call is answered. That may suit a 429, but a 409 or 423 is about one key. `stuck` counts from `began`, which is set only when an effect's first request is made.

**Runs.** Every run. With `Retry-After: 1` the next effect is called.

Found by the tester of apps and connectors.

    audit/cases/run answered_calls_wait_holds_the_next

## Fix
A wait ends with its call's answer, after a 429 too. It also ends when a former source reports that its slow request has had the answer.
That may be how a 429 was once seen to hold a first request's 201 back for 39 s. Without a move it does not (`postponed_repeat_holds_an_answer`).

**Cost.** A service that limits its callers' rate may have to put the next call off too.

**Test.** The case, and `a_wait_ends_with_its_calls_answer_on_either_side_of_a_fence`.
