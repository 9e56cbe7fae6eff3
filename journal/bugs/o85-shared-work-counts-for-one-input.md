Fixed. **O85: of two JavaScript inputs that awaited the same work, the second was reported as failed while that work made progress.** It was then done.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

After a failure elsewhere, two inputs awaited a batch that took 15 steps of a second each. The second was reported after 10 s, and the batch stored both. With no earlier failure both were handled.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) counted a job as progress only for the nearest handler that waited for it.

## Fix
Once the app has failed, a job counts for every handler that waits for it. They are not sought again if the nearest has already run in that turn, or a queue that empties in one turn would take time in proportion to the square of its length.

## Cost
After a failure, and until an upgrade, a turn that goes on with shared work takes time in proportion to the inputs that wait for it.

## Tests
`two_inputs_await_the_same_work` in `audit/cases/javascript/js_inputs_are_accounted_for.py` and `wasm_toolchain_work_that_makes_progress_counts_for_every_input_that_awaits_it` failed without the fix.

## Attacks
The test awaits the work directly, through `Promise.all` and through a `then`, and demands that an input which awaits something else is still reported.
On real hosts, 4,000 inputs waited in a chain behind 15 s of work while each host was restarted in turn. All were done, and none was reported.
By reading, an input that joins shared work during one long sleep sees no progress, and is still reported. So is one whose shared job always follows another job of the nearest handler. Both are [O87](o87-failed-and-done-all-the-same.md).
After a failure, another tester had 8,000 inputs await work that ran 300 jobs in each of 150 turns. It was finished, and none of them was reported.
