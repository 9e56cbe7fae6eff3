Fixed. **R220: after a rollback that nobody saw, a host that came back with the longer log deleted it.** That could be the last copy of acknowledged inputs.

## How it showed
In harsh simulator seeds 281 and 375 at `8cdd5015`. The oracle was then given an excuse for it, which is now gone.

## Cause
A member hears of a commit late, and writes it down later still. The fix of [R92](r92-uncommitted-entries-keep-a-host-out.md) let a host give a confirmed crew whatever it did not know to be committed, and any base from beyond that crew's log.
That is right after a power cut. It is wrong if two of the crew's disks and the stations went back, and the disks look the same in both.

## Fix
Before it joins such a crew or is released by it, the host copies the log and its base to an ordinary save, under `left-out` in its base directory. Only an operator deletes that. A member keeps a base from beyond the log until it leaves.

| Other option | Why not |
|---|---|
| Keep the log and stay out, as at `bf8c219` | After a plain power cut that host may be the only one in range, and a drain waits for it. Operators learn `--accept-loss` |
| Recover from the learners' logs too | It does not help a learner that comes back late |
| Keep the entries in the log's store | It holds one history for each session. Entries are also of no use without their base and bundle |
| Wait until every client has vouched | A client can have joined within those very entries |

## Cost
The host joins later by the time that the copy takes, about a second for 256 MiB. A host whose disk is full makes no copy, and stays out. A learner that had no base yet leaves entries that cannot be replayed by themselves.

## Tests
The stories in `unseen_rollbacks.rs`, the case `unseen_rollback`, and the simulator's check that no host deletes a last copy.
