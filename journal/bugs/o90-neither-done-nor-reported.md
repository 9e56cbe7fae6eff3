Fixed. **O90: a JavaScript input whose work waited for a loop that had ended could be acknowledged, and neither done nor reported.** One whose handler awaits that work is now reported as pending.

## How it showed
Found by a tester of an earlier fix.

In each of these an input was acknowledged, and had no answer and no report 25 s later:
1. The loop threw, and ended in its own `catch`.
2. The loop had died in a timer's turn, and the handler put its work in the queue and returned.
3. The loop had died, and the handler set a timer for a day before it awaited its work. By reading, the report comes after that day.
4. The handler left its work in a queue and returned. The handler that would have emptied the queue was ended by the watchdog.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) starts only after a failure that nothing caught, watches only handlers that have not returned, and waits for their timers.

## Fix
Under [the contract](../input-outcomes.md) the host reports every input that is unfinished after 10 s, whether or not anything has failed, and whatever timers are set. That covers the first and third.
No handler is ended any more, so the work of the fourth is done.

In the second the handler has returned, so the input is handled. Its turn writes an entry to an array and ends, exactly as that of an input whose whole work is to do so. The operator was told why the loop died, by the suspension.

## Cost
A sound long poll is reported as pending too. A session with unfinished inputs logs its uptime twice a second.

## Tests
The four cases of O90 in `audit/cases/javascript/js_inputs_are_accounted_for.py` fail with `bf8c219`. That of the second form demands the suspension's reason, and a report for the next input, which awaits its work.
The story `an_input_is_pending_after_ten_seconds_however_often_the_session_moves_and_until_it_is_settled` replaces the crew during the wait.
