Fixed. **O1428: an input's second try runs before the steps that `statite_collect` has left, and fails.**

- **Promise.** docs/app-interface.md: a turn that calls `turn_continues` is followed by its steps before any other event.
- **Trigger.** No fault. An app's `statite_collect` calls `turn_continues`, and finishes in `statite_retry`.
- **Harm.** The event runs on half-collected state. Here a sound input fails.
- **Cause,** from reading. Since 94e5aba6, `Machine::run_while` picks the event before the collection and runs both, without asking `next_event` again. By reading, it also ignores a hold, or a change to that timer, which the collection makes.
- **Runs.** It failed 3 of 3, and its control passed each time. It is a regression: `662efd6b` passed 3 of 3.

Found by the tester of effects and apps.

## Fix
The next event is chosen again after a collection, as after any turn. The source remembers which event the collection was for (`protocol/src/machine/collections.rs`), makes no second one for it, and runs it before other events once it can run.

A collection's step was also taken for the second try of a kept event, which has the same timer. An event that never fitted was then tried for ever, with no suspension. That was found by reading, and is fixed too.

## Cost
If the steps outlast a batch, an answer or a joining can still come before the second try, when the next batch has no room for both.

## Tests
`crates/membrane/tests/collections.rs`, and:

    audit/cases/run input_overtakes_a_collections_steps
