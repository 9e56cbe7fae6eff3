Fixed. **O911: Emptied stations give a silent session's name away.**

## Emptied stations give a silent session's name away

**Promise:** Q83, Q84, Q7.

**Faults needed:** a power cut of all six hosts. The crew stays down, and both stations start empty.

**Harm:** `list` is empty and exits with 0; `create` exits with 0; a token for the name opens an empty session. When the crew returns, two open sessions have the name.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/station/refill.rs:80-84` takes an empty disk for a new site's. The hosts' sign against that is only in memory.

**Runs at 193c9407:** 5 of 5. The control (the other hosts do not restart) passed 5 of 5.

**Fix to try:** claim whole coverage only after an explicit first start, or have hosts store that sign.

Found by a review of the code and the journal, and then reproduced.

## `add-stations` beside a silent crew lets its name go to a second session

**Promise.** Q83, Q84. In this form no station disk is emptied and no host restarts.

**Trigger.** A site without stations (every cluster that comes from bf8c219). One session's crew is out of reach while `cluster add-stations` runs, and no other host in range holds a session of the site.

**Harm.** Before the stations, `list` exits with 1 and `create` refuses. With them, `create job` succeeds with three hosts still silent. When the crew returns, two sessions called `job` are serving.

**Cause.** `crates/protocol/src/station/refill.rs:84`: a station with an empty disk that sees no sign of an earlier session reports `Coverage::Whole`, although it was added to a site that is older than it.

**Runs.** 4 of 4. Control: 0 of 4.

**Fix to try.** Have `add-stations` tell the new stations durably that they are not the site's first record, unless its survey had no gap.

Found by the tester of the operator's tools.

## Fix
A station claims to know all of its site's sessions only after `statite station --init --new-site`, and only until it restarts. [a-first-start.md](../a-first-start.md) has the design.

## Cost
Without that word, `create` refuses while hosts that could hold a crew have never answered its stations.

## Test
`audit/cases/run emptied_stations_give_a_name_away first_stations_give_a_name_away`. Line numbers above are those of `193c9407`.
