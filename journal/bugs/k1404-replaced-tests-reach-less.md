Open. **K1404: tests that had no stations no longer reach the rules for stations that have lost their records.**

## How it showed
Found by the tester of stations and commands, by reading. O96's cases now stop at a silent station, before the vote of tombstones. O150's case passes without `hosts_before_a_gap`, and R83's no longer has one silent tombstone. [The list](../replaced-tests.md#changes-after-662efd6b) has others.

## Cause
They were moved to running stations when [sites without any ended](../no-sites-without-stations.md). Each needs a form with emptied or replaced stations.

## Test
None, since the bug is a lack of tests.
