Fixed. **K1404: tests that had no stations no longer reach the rules for stations that have lost their records.**

## How it showed
Found by the tester of stations and commands, by reading. O96's cases now stop at a silent station, before the vote of tombstones. O150's case passes without `hosts_before_a_gap`, and R83's no longer has one silent tombstone. [The list](../replaced-tests.md#what-became-of-the-looser-tests) has others.

## Cause
They were moved to running stations when [sites without any ended](../no-sites-without-stations.md). Each needs a form with emptied or replaced stations.

## Fix
O96's cases end with a restore through emptied stations. The four cases that `site_without_stations` lost are back as `stations_without_records`, and `set_crew_loses_its_name` has both its skies with emptied stations.
Two of those fail, and are open as [O1541](o1541-emptied-stations-forget-a-save.md) and [O1542](o1542-emptied-stations-miss-a-set-crew.md).

## Cost
Seven more cases.

## Test
`audit/cases/run stations_without_records restore_beside_revoked_hosts set_crew_loses_its_name`. In a build without `gap_hiding_an_end`, `hosts_before_a_gap` and the rule for former hosts in `Ownership::with`, five of the six cases that were run failed. `after_the_crew_has_moved_to_removed_hosts` still passed.
