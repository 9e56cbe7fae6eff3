Fixed. **R1229: once both stations have been replaced, an unfinished restore stops its original at a power cut.**

- **Promise.** Promise 17, and that a refusal gives a true reason. This is the rest of R1102.
- **Trigger.** A power cut interrupts a restore, and the original is resumed. The stations are replaced one at a time by the documented steps. The power fails again, and no disk is harmed.
- **Harm.** The original waits for an operator, and is falsely said to have gone on beyond its recovered log.
- **Cause.** `StationFacts::epoch` needs one record with `last_rejected`. Stations strip that when they copy, and the unfinished copy has no source to refill it.
- **Runs.** 3 of 3, and 3 of 3 with both stations emptied in turn. The control always passed.

Found by the tester of the stations' and commands' fixes.

## Fix
Stations do copy `last_rejected` for a restored session that has no owner yet. It is stripped because the receiver may have forgotten a later rejection, and such a session has called no effect.

## Cost
None. A site whose stations were all replaced under an earlier release has lost the field, and relies on [R908](r908-unfinished-restore-stops-its-original.md)'s rule for a founding alone.

## Test
`audit/cases/run R1229`, and `a_last_rejection_is_copied_only_for_a_copy_that_has_never_owned_its_state`.
