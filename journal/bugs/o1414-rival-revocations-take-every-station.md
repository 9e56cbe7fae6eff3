Fixed. **O1414: two `revoke station` at once take both of a site's stations with no flag, and a closed session then serves again.**

**Promise.** `revoke` refuses a site's last station, and drops no records without `--discard-records` (stations.md, O1221). A close is final (Q88).

**Trigger.** A session is closed by force while its crew is out of reach. Two operators each revoke one of the two stations at the same moment. New stations are added, and the crew returns.

**Harm.** One command exits with 0, and the other with 1 and "Your revocations apply all the same". Neither says that the site has no station left or that records are lost. The closed session acknowledges inputs again.

**Cause.** `ensure_station_may_go` checks before the change is signed, and the revocations of rival versions are merged. Each station vouches for the other's records.

**Runs.** 3 of 3 as it is now. Before the delay was added it showed in 3 runs of 3, two perhaps only on the runner's second try. `662efd6b` has it too. The control always passed.

Found by the tester of stations and commands.

    audit/cases/run rival_revocations_take_every_station

## Fix
Before it signs, the command marks its station as leaving, on that station's disk. It then needs another station that has no such mark. Of two rivals at least one is refused, and removes its mark.

Making the revocation a change of layout was considered. A version that loses its reservation may already be on one host, or in its operator's file, and its revocation then spreads all the same.

## Cost
`revoke station` takes about a quarter of a second longer. Two rivals may both be refused.
A command that is killed leaves its mark. The other station can then be revoked only once a third has been added.
