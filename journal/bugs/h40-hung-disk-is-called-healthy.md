Fixed. **H40: `/health` answered 200 while the host's disk hung.** Nothing was lost, and [sessions moved away](h38-source-stays-on-a-hung-disk.md) from a hung log by themselves.

## How it showed
Found by a tester of the core, with the file system under a host's log frozen.

## Cause
A disk counted as failing only once a call had returned an error.

## Fix
`/health`, `statite status` and `statite_disk_failing` report a write of the log that has waited for 5 s. Sources already act on one after 2 s, but a disk that is only busy can take that long.
The store keeps track of the calls to the bases' disk that have not returned (`store/src/disk/watched.rs`). A thread that never touches the disk looks at them twice a second, and reports one that it has seen for 10 s.
It counts its looks, so a pause of the whole host is not taken for a hang. Any number of calls that are slow and return count for nothing.

A host writes nothing merely to try a disk that has not failed. So a hang is seen only once the host has work for that disk.

## Cost
One more thread, and a lock around the start and the end of each call to the bases' disk. No format has changed. A host that was paused in the middle of a write may report its log's disk until that write returns.

## Tests
`audit/cases/run H40` has the first case, and one for each disk that also asks `status` and the metrics, and demands that the report ends with the hang. All three failed without the fix.
`a_disk_hangs_only_while_one_and_the_same_call_lasts` has the rule for a disk that is busy.

## Attacks
Its author checked that no write of the log may be put off for more than 20 ms, so that a wait of 5 s is always the disk's.
A tester froze all three hosts for 12 s under a stream of large inputs, and then one. Every `/health` was 200 afterwards, and no host blamed its disk.
