Open. **R64: upgrading the hosts stops a session that an earlier build had recovered more than 16 times,** until an operator accepts a loss. Nothing is lost. The fix of [R58](r58-old-log-after-many-recoveries.md) brought this in.

## How it showed
Found by a tester of that fix.

On commit `0a8102b`, a session had one power cut, a voter was drained, and 18 more cuts followed. After the upgrade it said that it had gone on beyond its recovered log, as shown by the drained host. The earlier build reopens it from the same disks.

## Cause
The earlier build merged a crew's oldest gaps, and let no evidence from within them count. Lists are now taken for exact, so that host's tombstone names a recovery which the crew seems never to have had.
It takes no old disk: every host that a session has left keeps a tombstone.

## Fix
None has been tried. A list does not say which build made it. The first recovery of a log that names no disks could record from which term its list is exact, and older evidence would then be excused as before.

## Cost
None yet.

## Tests
`after_many_recoveries` in `audit/cases/logs_of_protocol_3.py` is expected to fail. It passes with the earlier build.

## Attacks
None yet.
