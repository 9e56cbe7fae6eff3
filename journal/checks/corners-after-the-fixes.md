# What the fixes of R1560 and S901 left

A model tried the corners that [one decision](../witnessed-recoveries.md) and [another](../restarts-and-old-disks.md) admit, on real processes, and compared with `58693543`.

## Found
- [T3060](../bugs/t3060-harmless-power-cut-needs-a-word.md): a harmless power cut needs an operator just after a creation, or after a failed forced close. `58693543` needs none.
- [S3061](../bugs/s3061-restart-forgets-a-silent-host.md): both remaining forms of S901 drop a confirmed site.

## Held
Six sessions ran on six hosts under a sky in which a host rose every 5 s. Each cut stopped every host and station, and dropped their unsynced writes. About three in ten were followed by another within 1.3 s of the restart.

| Cuts | When | Syncs, ms | Sessions that asked for the word |
|---|---|---|---|
| 44 | At random | 2 to 30 | None |
| 26 | Within 0.2 s of a change of crew, 18 of them of a joint crew | 2 to 150 | None |
| 8 | Within 0.2 s of a takeover | 2 to 150 | None |
| 8 | Within 0.6 s of a member's restart | 2 to 150 | None |

The time to reopen was not judged.

## Leads
- A `create` that the cut interrupts can leave an `unconfirmed` session, since no station has a record. `58693543` does that too.
- A third founder that dies before its first sync, and is not replaced, should leave T3060's first form open for as long as it is down. That was not run.
- An emptied voter that has rejoined and not caught up was not run. Its disk has been harmed, so promise 17 may be read as allowing the wait.
- Restores, a cluster at version 6, and one that is raised in mid-work were not tried.
