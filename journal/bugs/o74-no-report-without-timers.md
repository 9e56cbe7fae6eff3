Fixed. **O74: without the `timers` grant, an input in a dead queue was never reported while the app kept polling its service.** It had been acknowledged.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

One loop made an effect whenever the last was answered, and the callback that empties the queue threw. A later input had no answer and no report in 40 s.

## Cause
Without timers, the watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) acted only when no effect was unanswered.

## Fix
It now ticks at the end of any turn in which a tick is due. Its timer only makes sure that there is such a turn.

## Cost
None found.

## Tests
`without_timers_an_effect_is_always_unanswered` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
By reading, an app that has all 1,024 timers set, and so none for the watchdog, now gets its ticks in the same way.

A tester read the change, and found no way round it.
