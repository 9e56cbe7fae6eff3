Fixed. **R1731: a client of a session that was closed by force is told that too few disks are left.** That breaks promise 7. Nothing was lost.

## How it showed
In seed 1709007173 of [the last sweep](../simulator-excuses.md#the-last-sweep). It has not been shown on real processes.

## Cause
A recovered crew had its only base on its source. A forced close deleted that, and the whole crew was killed 45 ms later, before the others had the close.
They had whole logs and no base, so the recovery could not go on. One tombstone of three proves no close ([O906](o906-failed-forced-close-deletes-later.md)), so it counted as an empty disk.
[R1525's fix](r1525-storm-gives-a-false-reason.md) names the close only if tombstones alone leave no majority. One tombstone beside one empty disk gave the same false reason.

The first guess was that the third voter could not see the tombstone. It could.

## Fix
A recovery that cannot go on, and in which a voter's last answer was the tombstone of a close, says so: "a close has deleted it on some of its hosts, and the others lack what it needs to carry on".

| Option | Why not |
|---|---|
| Say `discarded` whenever a voter has such a tombstone | It is final, and the host does not know it. In the story the other disks come back, and the session serves |
| Say `recovering` | The session waits for an operator, and not for a host |

The simulator's oracle accepts the new reason only after a forced close, or after a close and a rollback.

## Test
The story `a_close_that_reached_one_voter_is_named_if_the_others_cannot_do_without_it`, in both forms, and the seed.
