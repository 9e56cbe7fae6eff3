Open, and fixed in part. **O96: a restore succeeded with no flag beside an original that was still serving,** once the two hosts that served it had been revoked or removed. The fix of [O42](o42-restore-waits-for-a-removed-host.md) brought this in. It still can if the crew has moved on to hosts that are then removed, and not revoked.

## How it showed
Found by a tester of the commands. Two hosts of a crew were cut off with the site's terminal. The operator saved the session from the third, closed it by force, revoked the two, and restored it. Both sessions then acknowledged inputs and called the service.

## Cause
Revoked and removed hosts were not waited for. But hosts that are cut off have not heard of that, and a close without a source had not stopped them.

## Fix
Unless the close was committed, a majority of the last voters that shows no tombstone keeps the session in doubt while any of them is silent, whether or not they are still in the cluster (`Ownership::of`).
If two or more hosts are revoked, each of them counts as silent too, since the crew may have moved on to them.

**Still open:** two of the last voters help a cut-off crew onto other hosts, and return with empty disks. If those other hosts are then removed with `apply --force`, nothing records that they existed, and the restore succeeds beside the original.
The hosts and the configuration are then as after two lost disks. Refusing in both cases would need the flag for every session that has lost two disks. A fix needs a record of removed hosts in the configuration, which has not been built. Revoking those hosts as well avoids it, unless a former voter returns with an old disk.

## Cost
If those hosts are really gone, the restore needs `--original-will-never-run`. Once any two hosts have been revoked, so does every restore after a close without a source that left no tombstone on most of the last voters.

## Tests
`revoked` and `removed` in `audit/cases/restore_beside_revoked_hosts.py` are the finder's, and failed with "both run" without the fix.

Expected to fail: `after_the_crew_has_moved_to_removed_hosts`, in the same file.

## Attacks
At first only silent voters counted. A tester had the cut-off crew replace a member, and one of its former voters return with an empty disk. `after_the_crew_has_moved_and_a_voter_has_lost_its_disk` is that case, and failed before.
Reading then showed that a crew which had left every last voter was not seen. `after_the_crew_has_moved_to_revoked_hosts` is that case, and failed before.
With one voter dead and revoked, a tester's restore needed no flag. With another voter's disk empty as well, it was refused until the flag was given. The changed cases only share their set-up.
With that fix, a tester's restore was refused until the flag was given, also when the revoked hosts had then been removed. But if one former voter returns with an old disk, the forced close leaves tombstones on a majority, and a restore succeeds with no flag beside a crew that serves on revoked hosts. The build before does the same.
