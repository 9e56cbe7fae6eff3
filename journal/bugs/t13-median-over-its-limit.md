Open. **T13: on the farm, the median latency is 3.1 to 3.3 ms above the floor, where the limit is 3.** It was 2.6 to 2.7 ms before the fixes that followed `93cb9a9`.

## How it showed
Found while measuring what [R22's fix](r22-damage-to-the-last-frame.md#cost) costs, in seven runs of seven on an idle machine. That file has the figures.

At `f10406c`, in one run each on an idle machine, the demo passed with 2.99 ms, and 150 s of `crossing-faults.toml` failed with 3.23.

## Cause
Probably the second sync before each acknowledgement. No run has had that change alone.

## Fix
[The second sync has gone](../one-sync.md), which took 0.5 to 0.7 ms off the median of a small load. The farm has not been timed with that change alone.

## Cost
None.

## Tests
`audit/cases/run median_is_too_long` runs the farm with four sessions. It decides nothing, since only a quiet machine can keep the limit, and so few sessions may keep it. No test runs the whole farm.

## Attacks
None, since there is no fix.
