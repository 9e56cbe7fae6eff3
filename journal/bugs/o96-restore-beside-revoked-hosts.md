Fixed. **O96: a restore succeeded with no flag beside an original that was still serving,** once the two hosts that served it had been revoked or removed. The fix of [O42](o42-restore-waits-for-a-removed-host.md) brought this in.

## How it showed
Found by a tester of the commands. Two hosts of a crew were cut off with the site's terminal. The operator saved the session from the third, closed it by force, revoked the two, and restored it. Both sessions then acknowledged inputs and called the service.

## Cause
Revoked and removed hosts were not waited for. But hosts that are cut off have not heard of that, and a close without a source had not stopped them.

## Fix
Unless the close was committed, a majority of the last voters that shows no tombstone keeps the session in doubt while any of them is silent, whether or not they are still in the cluster (`Ownership::of`).

## Cost
If those hosts are really gone, the restore needs `--original-will-never-run`.

## Tests
`revoked` and `removed` in `audit/cases/restore_beside_revoked_hosts.py` are the finder's, and failed with "both run" without the fix.

## Attacks
At first only silent voters counted. A tester had the cut-off crew replace a member, and one of its former voters return with an empty disk. `after_the_crew_has_moved_and_a_voter_has_lost_its_disk` is that case, and failed before.
If every last voter answers, a crew that has moved on to hosts which are all revoked is still not seen.
