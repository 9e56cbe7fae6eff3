Fixed. **R28: a service that left its 500s out of its position, as it may, still made a harmless restart `disputed`.**

## How it showed

Found by a tester of the clients and connectors.

By two routes that [R16](r16-rejected-effect-disputes-a-recovery.md) had left: a 500 during a suspension, and a 500 beside an answer of over 64 KiB. The case is `audit/cases/recovery/unlogged_rejection_disputes_recovery.py`.

## Cause

An effect was left out of the ledger's digests only once its answer was logged, and by the status that the app got. But calls go on while answers wait, and the host's own 502 and 403 are not the service's.
An answer that came during a close always counted as a success.

## Fix

When the service rejects an effect, its own status is logged as a note. The answer and the next call wait for that note's commit, so every recovered log knows of each rejection that a later call followed.
An effect that the host could not send is left out of every digest.

## Cost

A rejected effect takes one more commit. One more hash of each effect. Entries have a new note, and the ledger new fields.

## Tests

Both functions of the case found the session `disputed` without the fix. See also `effects_are_left_out_before_their_answers_are_logged_and_one_that_was_not_sent_always_is`.

## Attacks

A tester streamed effects through moves, kills and power cuts, with half of them rejected, and saw no dispute. But when a gateway answered effect 2 with 500 during a suspension, the next source called it again, since its answer had had no turn.
The service applied 1, 3, 4, 5, 2, and the next restart was `disputed`. A restore did the same. The note now holds the whole answer, and that effect is never called again. The case's `rejected_once_and_moved` and `rejected_once_and_restored` show it.
The ledger can hold 256 such answers, or 16 MiB. A save that was taken before the rejection knows nothing of it, and its restored copy called that effect again. That is [R43](r43-restore-repeats-a-rejected-effect.md).

A second tester had a gateway reject a third of 989 effects, with 60 KB each, through six killed sources and two power cuts. The order held, and nothing was disputed.
