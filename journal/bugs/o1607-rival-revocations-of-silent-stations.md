Fixed. **O1607: two `revoke station --discard-records` at once took both of a site's stations, if both were down.**

- **Promise.** Two commands cannot take both of a site's stations (stations.md, O1414).
- **Trigger.** Both stations are down, and each is revoked at the same time with both flags.
- **Harm.** The site has no station left. The flags had already given up the records.
- **Cause.** With `--discard-records`, a silent station counted as staying, and a silent one got no mark.
- **Runs.** It failed in 3 runs of 3, and the control passed as often.

Found by the tester of stations.

    audit/cases/run rival_revocations_of_silent_stations

## A fix that was undone
`a5497d0f` let a silent station count as staying only for a silent one with a higher number. The case passed three times.
But it refused to revoke the first of two dead stations, which broke the cases of R902 and T1577. The opposite order would refuse what a case of O1221 does.

A command cannot tell a lone revocation from one with a rival unless something that answers keeps the marks, such as a majority of the hosts.

## Fix
Every `revoke station` also stores its mark on the hosts, and each host answers with all the marks that it has, in one step. Two majorities share a host, so at least one of two commands sees the other. Both may, and are then both refused.
A silent station counts as staying only if a majority has answered and shows no mark for it (`OtherStations::sort` in `admin/src/departure.rs`). A host with an empty disk copies its peers' marks before it counts.

The stations keep their own marks too. With marks on hosts alone, no station could be revoked without a majority, which some skies never give.

## Left alone
A command without a majority may rely on a station that answers. If that station then stops, and a second operator who reaches only the other hosts revokes it with both flags, the site has none.
The first command has exited with 1, and nobody whom the second reaches has heard of it. Only refusing every revocation of a station without a majority would prevent that. `add-stations` mends it.
A host on an old disk can likewise lack a mark, which matters only until the revocation itself has reached it.

## A second reading
A model that had not written the argument found no rule for what is left. Whatever the first command stores is on hosts and a station that the second cannot reach, and revocations cannot be undone when the two meet.
The first could refuse, but it cannot tell a partition from a sky that never gives a majority. It exits with 1, and the second operator has given up the records, so nothing confirmed is lost. This belongs in the fault model.

## The rest of it
That reading was wrong about the cost of refusing. No revocation is confirmed without a majority anyway, so a minority gains nothing by making one.
`revoke station` now needs a majority even if the other station answers, which deletes two of the four lists in `OtherStations`. `relying_on_a_station_that_then_stops` shows the history above.
The unit test's first assertion is reversed, since it demanded the old rule. A mark that is only on one old disk can still be missed. The site then refuses until `add-stations`, and nothing is lost.
