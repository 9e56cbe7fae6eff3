Fixed. **R63: a log whose files had all lost their contents passed for one that was never used.** If that happened to the hosts of the later crew, old disks brought back a former one, which served without acknowledged inputs.
This is [R56](r56-emptied-log-passes-for-old.md) by another route.

## How it showed
Found by a tester of the fix of R56.

A session moved from hosts 0 to 2 to hosts 3 to 5. Every file in their log directories was cut to no bytes, as a copy onto a full disk or a repair of the file system can leave them. The former crew got old disks, and served.

## Cause
R56 told an unused log from a deleted one by an empty bounds file. A used log's file looks the same once it has lost its contents, and a segment of no bytes is taken for a spare.

## Fix
An unused log has an empty file of another name, which its first bounds replace. Empty bounds count as missing, so the disk gets a new identity.

The first attempt wrote real bounds at the first start, but `a_host_without_sessions_uses_no_disk` does not allow that sector.

## Cost
None.

## Tests
`whose_files_have_lost_their_contents` in `audit/cases/recovery/later_crew_has_new_disks.py` failed with "the former crew serves".

## Attacks
A tester ran its case, and a variant on real hosts with the logs' files overwritten by zeros at their full length. The former crew did not serve.
