Open. **O1414: two `revoke station` at once take both of a site's stations with no flag, and a closed session then serves again.**

**Promise.** `revoke` refuses a site's last station, and drops no records without `--discard-records` (stations.md, O1221). A close is final (Q88).

**Trigger.** A session is closed by force while its crew is out of reach. Two operators each revoke one of the two stations at the same moment. New stations are added, and the crew returns.

**Harm.** One command exits with 0, and the other with 1 and "Your revocations apply all the same". Neither says that the site has no station left or that records are lost. The closed session acknowledges inputs again.

**Cause.** `ensure_station_may_go` checks before the change is signed, and the revocations of rival versions are merged. Each station vouches for the other's records.

**Runs.** 3 of 3 as it is now. Before the delay was added it showed in 3 runs of 3, two perhaps only on the runner's second try. `662efd6b` has it too. The control always passed.

**Fix to try.** Make the revocation of a station a change of layout, which a majority reserves before it is signed.

Found by the tester of stations and commands.

    audit/cases/run rival_revocations_take_every_station
