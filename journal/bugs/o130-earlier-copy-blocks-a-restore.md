Fixed, where the site has stations. **O130: a copy that was closed by force without a confirmed log kept every later save with unanswered effects from being restored,** although those were made after its close. Nothing was lost. The fix of [R43](r43-restore-repeats-a-rejected-effect.md) brought this in.

## How it showed
Found by a tester of the commands. A copy was closed by force after a power cut, and the same save was restored again. That session was closed with `--save` while an effect was in flight, and the restore was refused with every host up. `--accept-doubtful-effects` gets past it.
The tester also saw it once with an attempt to restore that had never owned the state, after an epoch's record had been lost.

## Cause
A session can await an effect only if it descends from the one that made it. A tombstone names only the first ancestor, so every owner counts but for the maker's own ancestors.

## First fix
One was written and dropped before it was run. It followed the records from the first owner, epoch by epoch, and passed over the sessions that came before the maker.
But a restore with `--original-will-never-run` is in no such record. A copy of that session can then come before it in the line, once it is resumed, and a rejection that the copy had would be missed. That is R43, which is worse.
Left to try: keeping a session's ancestors in its tombstone, which needs a new version of the format.

## Cost
None.

## Tests
These still failed: `after_a_forced_close` in `audit/cases/saves/earlier_copy_blocks_a_restore.py`, which is the finder's.

## Attacks
None.

## With stations
The [stations](../endings-at-stations.md) have the number of that copy's last rejected effect, as for [O92](o92-restore-refused-after-a-forced-close.md). It stands in the way only if that is at least the number of an awaited effect. `after_a_forced_close` passes.
