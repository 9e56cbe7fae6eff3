Fixed. **H9: a full base disk was never noticed.** The host stayed healthy and a voter without a base, and two such hosts stopped a session while a good one was idle.

## How it showed
Found by the independent review of `171906a`.

Nothing was served for 30 s after the source set. `/health` was 200 on both full hosts.

## Cause
Only the log watched its disk. A base that could not be written was a failed transfer, which was tried again for ever.

## Fix
A thread looks at the bases' disk twice a second. The host drains itself when that disk is nearly full, or when a base or a bundle could not be written. It takes sessions again when there is room for a quarter more than
what failed, and a trial write succeeds. `/health` names the disk, and `statite status` the host.

The same thread reads each base that has lasted a second for each MiB, and the log's cleaner reads one segment every 10 s, only to check them (R19). A member stops counting a damaged base, and gets another.
Bundles are still checked only when they are read, and a host that has restarted and not rejoined only reports a damaged base.

## Cost
One thread, and on average at most 1.4 MiB/s of reading. A host whose base disk is nearly full declines sessions that it would have taken. `HostStatus` and `status --json` have a new field, `disk_failing`.

## Tests
`a_disk_that_refused_a_base_is_unfit_until_it_could_take_it`, `a_host_whose_base_disk_is_full_says_so_and_declines_sessions_until_there_is_room`, `a_base_that_rots_is_replaced_although_nothing_loads_it`,
`damage_is_found_although_nothing_reads_the_entries`. The cases `full_base_disk` and `full_base_disks_go_unnoticed` failed before, and pass now.

## Attacks
Both cases were run again, and passed. With the watcher's two reports taken out, the two tests on hosts failed. Nothing was changed.
