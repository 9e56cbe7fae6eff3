Fixed. **T20: work that came in two steps a second got healthy hosts judged too slow.** One app made 10 handovers in place of 3.

## How it showed
Found by an independent review of `bf8c219`. The same work, spread evenly, moved nothing.

## Cause
A turn's cost was the smoothed mean of each window's time per turn. A window with one long turn and few others weighed as much as one with a thousand short turns, so the cost came out several times too high.

## Fix
Time and turns are smoothed apart, and divided afterwards.

## Tests
`work_that_comes_in_steps_is_not_taken_for_more_than_it_is`.

The review's probe, on real processes, then had no host judged too slow.
