Fixed. **O73: after a failure, the JavaScript watchdog failed sound inputs that waited for their own effect or timer.**

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

One input's effect was behind 80 others, which the service answered in 0.2 s each. It was reported as failed after 10 s, though its effect was still to be made. Another woke a waiting handler, and then slept for 15 s.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) excused only a service that was slow over one effect. And it noted the timers of a waking input's own turn, but not those of the next, in which its handler goes on.

## Fix
An input is not idle until the effects of the turns in which it ran have been answered. A waking input counts as having run until the work that it woke is over.

## Cost
An input in a dead queue is reported only after such effects have been answered.

## Tests
`its_effect_is_behind_others` and `it_sets_a_timer_after_waking_another` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
The generated loops of [O19](o19-javascript-handler-fails-after-waiting.md) still have every input answered or reported.

A tester found that shared work counted for only one of its inputs ([O85](o85-shared-work-counts-for-one-input.md)), that any long timer puts off the report ([O90](o90-neither-done-nor-reported.md)),
and that an input is failed while it waits for a lock, which is then never released ([O91](o91-failed-handler-keeps-a-lock.md)).
