Fixed. **H43: a follower logged `Diverged` when its machine had no memory for a replay.** No copy had diverged. The false alarm was also counted in the metrics, and doubled that host's limit on the time of a replayed turn.

## How it showed
A tester saw it once. It was shown again by lowering a follower's `RLIMIT_DATA` before a turn that grows.

## Cause
Only growth that the host's own `memory_mib` refused counted as a lack of memory. Growth that the operating system refused failed the turn like any trap, and a committed turn that fails is a divergence.

## Fix
That refusal is a lack of memory too. The copy is dropped and built again as before, and the host logs `CopyFailed`. A command's rehearsal still goes only by its own limit, since a larger one would not help it.

## Cost
None.

## Tests
`audit/cases/run H43` failed without the fix. It also demands that the follower has a copy again once there is memory.

## Attacks
Its author read the upgrade's path: the mark goes with the bindings from one version's instance to the other. That path was not run short of memory.
A tester left both followers short of memory for a replay, killed the source, and gave them memory again 4 s later. The session was served, the growth had happened once, and neither logged `Diverged`.
