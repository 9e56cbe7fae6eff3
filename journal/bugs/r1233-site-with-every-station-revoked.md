Open. **R1233: a site whose stations had all been revoked is not served after the upgrade, even with `--disks-are-current`.**

Found by the tester of the stations' and commands' fixes, in 3 of 3 runs. No data was seen to be lost.

## Cause
Not traced. It appeared with the rule that a station has no say until it has caught up. Add a station before upgrading.

## Test
It has none yet. One needs directories from `193c9407`.
