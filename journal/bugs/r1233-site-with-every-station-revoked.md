Fixed. **R1233: a site whose stations had all been revoked is not served after the upgrade, even with `--disks-are-current`.**

Found by the tester of the stations' and commands' fixes, in 3 of 3 runs. No data was seen to be lost.

## Cause
By reading: the command reopened sessions before it added stations, and never afterwards. A recovery with no station drew a term that no station can grant, so the crew formed again once it had stations, and the operator's word was gone.

## Fix
[No recovery is confirmed without stations](../no-sites-without-stations.md), and every one draws a term that they can grant. The command gives the word again after it has listed them.

## Cost
None beyond that change's.

## Test
`audit/cases/run R1233`.
