Open. **O84: with 16,384 JavaScript inputs unfinished, the input that would wake them always failed.** It still does if one of them runs out of memory, time or stack before any has finished. They then wait until an upgrade reports them.

## How it showed
Found by a tester of an earlier fix.

16,384 inputs awaited one promise, with no fault. The input that resolved it was reported as failed and undone. With one fewer it was handled.

## Cause
Since [O51](o51-exception-swallowed-after-waking.md) a waking input is unfinished until the work that it woke is over, so it was one too many.

## Fix
At the limit, the woken handlers run in the waking input's own turn until one has finished and made room. If that much fails, the waking input is undone with it.

These were considered for what is left, and not built:
- Ending the turn without keeping track of the waking input. Its own later failure could not be reported, which is O51 again.
- Failing a waiting input to make room. Its work may be done all the same ([O87](o87-failed-and-done-all-the-same.md)).
- A higher limit for waking inputs. One that goes on waiting takes that room too, and logs that met the old limit would replay differently.

## Cost
None found.

## Tests
`an_input_wakes_the_most_that_can_wait` in `audit/cases/js_inputs_are_accounted_for.py` failed without the fix. Expected to fail: `the_first_of_them_runs_out_of_memory`.

## Attacks
The expected failure came of attacking the fix. An input that wakes nobody still fails at the limit.
