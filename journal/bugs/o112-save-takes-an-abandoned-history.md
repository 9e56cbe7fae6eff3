Fixed. **O112: a save took a history that an operator had given up, in place of the one that had served since.** The forced close that followed deleted that one's acknowledged inputs.

## How it showed
Found by a tester of the fix of [O99](o99-save-ignores-a-base-ahead.md). All disks were put back, a loss was accepted, and seven notes were acknowledged. After a power cut one host had its disk, or only its bases, from before.

## Cause
An unconfirmed save took whatever had the highest term. A recovery's term can be below that of the history which it gives up.

## Fix
It takes the logs in which the latest loss was accepted, if what has a higher term is not known to continue them (`SessionSurvey::accepted_end`). It names the log or base that it passes over.
A term that is close to theirs continues them. If a loss was accepted in each of two histories, and no waiver orders them, an unconfirmed save is refused and names a host of each, and so does a close (`SessionSurvey::rival_histories`).

## Cost
After an accepted loss, a base of the session's own from a later recovery than any log is not taken for the save's end. It is kept as a second save ([O99](o99-save-ignores-a-base-ahead.md)). To save one of two such histories, an operator has to stop the hosts of the other.

## Tests
`disk_of_a_history_that_was_given_up` and `bases_of_a_history_that_was_given_up` in `audit/cases/saves/save_ignores_a_lone_base.py` are the finder's. Both failed without the fix.

## Attacks
A tester broke the first fix with an abandoned history that had accepted a loss too. If the live one had the higher term, the save took the abandoned one and called the live one given up, which that fix had brought in. If it had the lower term, the save took the abandoned one as before, and no command named the other.
`the_later_history_has_the_higher_term` and `…_lower_term` in `audit/cases/saves/save_after_accepted_losses.py` are those cases, and failed before the second fix.
With the second fix, a tester's two such histories were refused, and the right one was saved once the other's host was stopped. A disk from between two accepted losses of one history caused no refusal, and the save had every note.
