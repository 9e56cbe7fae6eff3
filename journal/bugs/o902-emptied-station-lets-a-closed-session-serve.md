Fixed. **O902: One emptied station lets a force-closed session serve beside its restored copy.**

## One emptied station lets a force-closed session serve beside its restored copy

**Promise.** Q99 (only one copy runs), Q88 (a close is final), Q30 (an empty station disk is safe), Q1. `close --force` says "its stations let nothing more of it be seen".
No `--accept-loss` or `--...-will-never-run` is given, and only one station forgets.

**Trigger.** A crew is out of reach. `close --force` is recorded at both stations (`closed: true`), and a plain `restore` starts the copy: the documented steps for a `silent` owner.
Station farm/1 then restarts on an empty disk. Both stations run for 5 s, and `status` is run. Later the crew returns.

**Harm.** With farm/2 down at that time, the closed session serves on: 61 inputs acknowledged and 61 effects applied at the service in 3 s, while the copy serves too.
By reading, it deletes those acknowledged inputs once farm/2 answers.
With **both stations up** (farm/2 is 50 ms further away), it still applies 6 to 20 effects, of inputs sent after the copy had begun to serve. In one run it also acknowledged all 20, and then ended the client as `discarded`.

**Cause.** A forced close is written at every station and read at any one, but nothing gives it back to a station that lost it: it has no source or tombstone, and `status` and `list` copy only open sessions (`crates/protocol/src/station/operator.rs:51`).
The returning source relies on the emptied station at once (`crates/protocol/src/source/stations.rs:111`, and the founding set), and its first note makes the empty record `is_relied_on`.
`restore` trusts `is_closed_for_good` (`crates/admin/src/records.rs:62`). A recorded change of owner should have the same hole (not run).

**Runs.** 4 of 4 for each variant. Controls (the station keeps its disk): 0 of 8.

**Fix to try.** A source must not rely on a station whose record lacks a mark until another station that has one has answered since, or is revoked.
Also have the copy's source repeat its ancestors' closes and owners to the stations.

Found by the tester of the operator's tools.

## One emptied station lets a former owner serve beside its copy

**Promise.** Q99, Q30. saving.md: "If you are wrong, and all of its stations answered, it stops as `disputed` when it returns." Both answered.

**Trigger.** The crew is frozen, and `restore --original-will-never-run` succeeds. farm/1 restarts on an empty disk, and both stations run for 5 s. farm/2 is down when the crew returns.

**Harm.** The original acknowledged about 60 inputs and applied about 60 effects in 3 s while the copy served. The inputs began 8 s after its return, so this is not the race of O901.

**Cause** (read). As for a forced close: an owner is written at every station and read at any one (`crates/protocol/src/facts.rs:112`), and a source relies at once on an emptied station (`crates/protocol/src/source/stations.rs:83,111`).
Only an operator's command copies the fact back. `status` does so if the copy has another name. With the same name the original is recorded as closed, and is skipped (`crates/protocol/src/station/operator.rs:51`).

**Runs.** Each form 3 of 3. The three controls passed 3 of 3 each.

**Fix to try.** Have the copy's source repeat its ancestors' owner records to the stations. Do not rely on a station without a mark until one with a mark has answered, or is revoked.

Found by a tester who followed up others' leads.

## One emptied station lets a plain close delete inputs since a save

**Promise.** Q87, Q93, Q30. saving.md: "Every station of the site records the save, so that a later close stops at `unsaved`."

**Trigger.** An unconfirmed save from one host, recorded at both stations. That host dies. farm/1 restarts on an empty disk, and both stations run for 5 s with no command. farm/2 is down when the crew returns.
A note is acknowledged, and the session is closed from another machine. That is several faults, and no flag.

**Harm.** `close` exits with 0 and deletes the note. The restored session lacks it. (`restore` then reports one input after the save.)

**Cause** (read). A save is read only at the station that records the close (`crates/protocol/src/station/record.rs:51`), even if its record began after the save.
`close` (`crates/cli/src/commands/session/close.rs:133`) sees no gap, although a crew host and the other station are silent.

**Runs.** 3 of 3. The control (the station keeps its disk) passed 3 of 3.

**Fix to try.** In `gap_hiding_a_save`, count a silent host as a gap unless every station answers, or one that answers covers that host (`Records::covers`).

Found by a tester who followed up others' leads.

## Fix
A source relies on an emptied station only after giving it the facts of a whole one, and stations copy each other's records after every start ([whole-records.md](../whole-records.md)).

An old disk had the same effect, and cannot be told from a current one. So after any start, a station notes nothing of a session until it has copied that record.

## Cost
A station that restarts while the other is down serves nothing, until that one is started or revoked.

## Test
`audit/cases/run emptied_station_lets_a_closed_session_serve emptied_station_forgets_an_owner emptied_station_forgets_a_save`. Line numbers above are those of `193c9407`.
Also `old_station_lets_a_closed_session_serve`.
