Open. **R1229: once both stations have been replaced, an unfinished restore stops its original at a power cut.**

- **Promise.** Promise 17, and that a refusal gives a true reason. This is the rest of R1102.
- **Trigger.** A power cut interrupts a restore, and the original is resumed. The stations are replaced one at a time by the documented steps. The power fails again, and no disk is harmed.
- **Harm.** The original waits for an operator, and is falsely said to have gone on beyond its recovered log.
- **Cause.** `StationFacts::epoch` needs one record with `last_rejected`. Stations strip that when they copy, and the unfinished copy has no source to refill it.
- **Runs.** 3 of 3, and 3 of 3 with both stations emptied in turn. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run unfinished_restore_and_replaced_stations
