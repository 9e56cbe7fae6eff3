Fixed. **O58: a second restore of one save said that nothing was acknowledged after it,** although the first restored session had acknowledged inputs.

## How it showed

Found by a tester of the operator's tools. A session was closed with `--save` and restored. The copy took 100 inputs and was closed, and the save was restored again. `after_the_save` had 0 inputs.
A resumed original likewise left its copy's inputs behind without a word.

## Cause

Only the saved session's own progress was compared with the save.

## Fix

`restore` and `resume` name every other session that has had the state since, with the inputs that it has acknowledged, unless those are known to be none (`session/later_owners.rs`).
`after_the_save` is then null, since a restored session counts its inputs afresh and its tombstone does not say which save it began with.

Keeping a restored session as `unsaved` at its close was considered. Nobody has saved that session, so a plain close asks for its deletion, as it does for any other.

## Cost

One more call to each host, and one for each such session. `--json` has `later_owners`.

## Tests

In `audit/cases/saves/restore_hides_a_copys_inputs.py`, `second_restore` read 0 inputs without the fix, and `resumed_original` only "job is serving".

## Attacks

A tester found that a resumption which ran out of time after it had taken the state over named nobody, and neither did its repeat. It now names them before it takes the state
(`resumed_after_attempts_that_ran_out_of_time`, which failed without that). Only the output of the first attempt is sure to have them.
The set-up that moved in `restore_hides_a_copys_inputs.py` was checked, and `resumed_original` does and demands what it did.
