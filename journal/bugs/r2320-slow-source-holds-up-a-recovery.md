Fixed. **R2320: after a power cut, a source that was far behind kept a recovery unconfirmed for over 5 s.** Nothing was lost.

Found by simulator seed 20000000014, when [early notes](../marks-on-the-way.md) had changed its course. They play no part in it.

## Cause
It is [R2060](r2060-slow-learner-holds-up-a-recovery.md) with the slow host as the source. That host was the only voter in range, and had an old base and turns of 20 ms.
A source confirms nothing until its copy has reached the log's end, and it handed over only to a hot host that was in range. The two hot voters had set.

## Fix
From 2 s after the time for objections, a source that is still behind hands an unconfirmed crew to any hot voter, which confirms it from afar. Turns still wait for a source in range.

## Tests
`a_crew_whose_host_in_range_is_far_behind_is_confirmed_from_afar`, which covers R2060 too.
