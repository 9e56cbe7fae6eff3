Fixed. **O71: a JavaScript timer that threw had the inputs in a live queue reported as failed, and they were then handled.**

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

Two inputs waited in a queue that an interval empties. Another timer's callback, which mentions the queue, threw. After the resumption both were reported as failed, and both were then stored.

## Cause
The fix for [O19](o19-javascript-handler-fails-after-waiting.md) rejects each promise that failed code could have resolved. That fails the handler, but its work is still in the app's queue. Since [O50](o50-failure-ends-another-loop.md) and
[O52](o52-interval-ends-after-one-failure.md), the loop or the interval that empties the queue survives.

## Fix
Such promises are rejected only if no timer or answer is still to come. Otherwise the inputs are handled, or the watchdog reports them.
An interval now ends at its third failure even while inputs are unfinished, or an input that waits for it would keep it suspending the session.

If only a later input empties the queue, the work is still done after the report, and the docs say so. The queue is the app's own data. An app in which that input comes looks like one in which it never does,
so sparing the first would leave the second's inputs unreported. Leaving these to the watchdog too would only move the report by 10 s.

## Cost
In an app with another timer or an unanswered effect, an input whose resolver has failed is reported after 10 s, and not at once. One that waits for a failing interval is reported at its third failure, and not its first.

## Tests
`a_timer_throws_beside_a_live_queue` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix. `wasm_toolchain_an_input_in_the_queue_of_a_live_loop_is_not_failed_by_a_timer_that_throws` and
`wasm_toolchain_an_interval_that_keeps_failing_ends_although_an_input_is_unfinished` cover loops and intervals.
The interval in `wasm_toolchain_no_input_waits_for_a_promise_whose_resolver_has_failed_wherever_that_is_kept` had demanded the report at its first failure, when its next tick could still do the work. It now demands none at the first two, and the same report at the third.

## Attacks
The loop waits for a timer or for an answer. The interval throws, rejects or runs out of stack.

A tester had a later input empty the queue, and the reported input was done ([O87](o87-failed-and-done-all-the-same.md)).
That tester also checked the interval's changed test. Its old demand was the bug, and the new one fixes the turn of the report as exactly. But an input that comes between two failures was no longer covered, and now is.
