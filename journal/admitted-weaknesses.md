# Weaknesses that were admitted at `193c9407`

A review listed what the journal and the manual had admitted without calling it a bug. Those that were reproduced have files in [bugs/](bugs/README.md). This is what became of the others. A verdict comes from reading unless it says that it was run.

## Covered by both stations' notes
Each of these amounts to one old disk, or silences a witness that matters only if the stations have all gone back too, which is [outside the fault model](../docs/promises.md#outside-it).

- Damage to a station's last sync passes for a torn write. So does a host's last frame, on a disk that keeps a sector's old contents.
- Two processes have one station's credential, and no host hears one of them.
- The service is silent during a recovery, or its gateway refuses the request for its position. A session that has given up its state does not ask it at all.
- Hosts, and the operator's file, return from before the site had stations. They serve nothing until an operator adds stations and vouches for the disks.

## Beyond any design
- A service that ignores the key gets an effect at least once.
- Work that a JavaScript handler does not await looks like work that it has finished.
- A JavaScript app that is not built again keeps its SDK's bugs, since its log must replay.
- Hosts that are cut off from all who know of a revocation accept its holder.
- An operator who wrongly says that a copy will never run can have two.

## Refused and told, with nothing deleted that could serve
- Damage to two crew hosts' logs, when both also restart.
- A client that leaves over 32 MiB unconfirmed is ended as `fell_behind`. It does lose those outputs.

## Run, once each, just after `0362d81b`
| | Result |
|---|---|
| Backups of a closed session come back | It is `disputed`, `status` says that it has been closed, and a client is told `discarded`. It counts as open until an operator deletes it |
| Hosts go back to before a station's revocation | They learn of it from the other station, and wait for the operator's word on their disks, not for the revoked station |
| Of three hosts, one is revoked and one emptied | A revocation is in force on two, and can never be confirmed. This is still a listed limit |
| An app's first turn takes 4 s | Its client is told `unreachable` and then served. A better reason needs a new one in the terminal protocol |

## Not settled
- Left-out entries of a learner that had no base cannot be replayed alone.
- The fixtures of versions 1 to 3 hold no dispute, departed client or failed upgrade, so those conversions are untested.
- A session with a backlog sometimes serves slowly for 10 to 20 s on a busy machine.
- A fragmented JavaScript heap can fail a large input twice, and a copy is rebuilt every 5 s while memory is short.
- A parcel stays on its first route.
- Nobody has checked whether the headset page still uses one station, or `Retry-After` is still forgotten when a source is lost.
- The test of ARM64 is not in CI, and has not been run since.
