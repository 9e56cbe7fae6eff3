*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O530: `session list` succeeded without a session that only a silent station knew of.** It was never released.

## How it showed
Found by the independent check, with 96 hosts. A parked session's three far hosts were killed, one station restarted on an empty disk, and the other was down.

## Cause
Silent hosts far from the site were ignored as soon as any one station answered, even one that had forgotten everything.

## Fix
A station speaks for a silent one only if a command has made their records alike since it started. Until then any two silent hosts of a cell fail the list.
Requiring both stations always was simpler, but one station down among 80 would then have stopped every creation.

## Tests
`a_silent_station_may_be_the_only_one_that_knows_of_a_far_crew` in `audit/cases/large_clusters.py`.
