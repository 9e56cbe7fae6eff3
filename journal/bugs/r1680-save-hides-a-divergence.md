Fixed. **R1680: a session that an objection had stopped was saved and restored with a disputed state, and neither command said so.** That state could be the damaged one, which breaks promise 6.

## How it showed
A tester of R1322's fix saw such a save come from a wrongly seeded voter. With a flipped bit in the bases of the source and its donor, the restored app's count was wrong by that bit.
The tester of the operator's tools found it too, as R1710, with only the source's base damaged.

## Cause
A member that has diverged distrusts its base, so a save preferred any other. A base that has the source's damage agrees with the source's log, so the restore's replay found nothing.

## Fix
After copying, a save asks every holder which voters have an open objection, and stores any in a file that its summary covers (`host/src/archive/disagreement.rs`). A restore then needs `--accept-divergence`.

Either side may be right, so `session save` keeps each host's base with the log after it, and exits with 1. The outer save has an objector's base, so that the flag means there what it means for [R1595](r1595-diverged-source-ends-a-session.md).
Such a save is not logged, and is never the last, so only a forced close deletes the other states.

## Cost
One more round trip for each save, before and after. A disputed one takes a base for each host. A save that meets a short disagreement exits with 1, and can be repeated.

## Not covered
A save knows only what the hosts that answer have heard. A member that is behind may object after it has ended. A host's own save of entries that a recovery left out is not marked.

## Tests
`audit/cases/run R1680` has a wrong source, a wrong follower, a restart of every host, and an objector that is down.
