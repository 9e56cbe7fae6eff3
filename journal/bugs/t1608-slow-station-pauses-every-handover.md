Open. **T1608: beside a station with a slow disk, about a quarter of planned handovers pause for 0.2 s.**

- **Promise.** When one station fails, each session pauses once for 0.2 s (stations.md, T1413).
- **Trigger.** One station's syncs take 250 ms, and a busy session moves.
- **Harm.** Pauses of 0.2 to 0.3 s, for as long as the disk is slow.
- **Cause.** By reading: `count_notes` in `source/stations/noting.rs` ends a station's lateness if it has noted more than `ranks.noted`. A successor begins with none, so an old answer that is passed on does that.
- **Runs.** 9, 6 and 7 of 30 handovers, in three runs. The control had none in 90. The case is judged on time and chance, so it may need to be advisory.

Found by the tester of stations.

    audit/cases/run slow_station_pauses_every_handover

Its test is not in CI yet. The commit "Keep the next fixes and their cases" has it among its parents.
