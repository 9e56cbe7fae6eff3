Fixed. **R64: upgrading the hosts stopped a session that an earlier build had recovered more than 16 times,** until an operator accepted a loss. Nothing was lost. The fix of [R58](r58-old-log-after-many-recoveries.md) brought this in.

## How it showed
Found by a tester of that fix.

On commit `0a8102b`, a session had one power cut, a voter was drained, and 18 more cuts followed. After the upgrade it said that it had gone on beyond its recovered log, as shown by the drained host. The earlier build reopens it from the same disks.

## Cause
The earlier build merged a crew's oldest gaps, and let no evidence from within them count. Lists were then taken for exact, so that host's tombstone named a recovery which the crew seemed never to have had.
It takes no old disk: every host that a session has left keeps a tombstone.

## Fix
As a list grows beyond eight recoveries, it notes from which term it is exact. A longer one without that note is an earlier build's, and evidence from before its second recovery stops nothing, as in that build.

## Cost
One more entry in such a list. [R58](r58-old-log-after-many-recoveries.md) still holds for a log from within gaps that an earlier build has merged.

## Tests
`after_many_recoveries` in `audit/cases/upgrades/logs_of_protocol_3.py` failed with "went on beyond its recovered log". `a_tombstone_from_a_gap_that_an_earlier_build_merged_stops_nothing` goes on for two more recoveries.

## Attacks
The tester's first case, which runs the earlier build itself, was run again.
