Fixed. **O131: a restore did not name a copy that had made effects and taken no inputs,** and said that nothing had happened since the save. The new session made those effects again under its own keys.

## How it showed
Found by a tester of the commands, with an app that makes effects from a timer. One save was restored twice.

## Cause
The fix of [O58](o58-restore-hides-a-copys-inputs.md) left out any owner that was known to have no inputs.

## Fix
`restore` and `resume` leave one out only if its app has made no effects either, and say that effects may be repeated (`session/later_owners.rs`).

## Cost
A tombstone counts the effects from before its session was restored too. So a copy that did nothing is named if the app had ever made an effect, and `after_the_save` is then null. `later_owners` has `effects`.

## Tests
`only_effects` in `audit/cases/saves/restore_hides_a_copys_effects.py` is the finder's, and failed without the fix.

## Attacks
Comparing the count with the save's was considered. A copy of an earlier save can make effects and stay below it.
A tester restored one save three times, with a power cut after each close. Each restore named every earlier copy, with its effects.
