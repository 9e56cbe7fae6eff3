Fixed. **O42: a restore was refused for good once one of the original's last voters had been removed from the cluster.** Its advice, to reach that host, could not be followed.

## How it showed
Found by a tester of the operator's tools. A session was closed with `--save`, and one of its hosts was then drained and removed as documented.

## Cause
Each last voter had to answer, since any one disk may be old and lack a later owner. That included hosts which the address book no longer has, and revoked ones.

## Fix
If a last voter is no longer in the cluster, every host that is must answer instead, as when most tombstones are lost. A later owner that could run is then seen.

If all of the tombstones are gone, as with a whole cell, the restore still needs `--original-will-never-run`. No host can tell that save from one of a session that runs in another cluster, and the refusal says so.

## Cost
None.

## Tests
`a_save_can_be_restored_after_a_last_voter_has_been_removed_from_the_cluster` and `…_has_been_revoked`. Without the fix both restores were refused.

## Attacks
A tester read the change, and found no way for a removed or revoked voter to hide an owner that could run: an owner of which no host has a record still stops the search.
Tombstones are not copied to a disk that has been emptied. If all are lost, a host that was down during the close shows the session as `lost`. It does not run, and a restore is refused until it has been closed by force. Nothing tells that from a session that was never closed and lost two disks.
