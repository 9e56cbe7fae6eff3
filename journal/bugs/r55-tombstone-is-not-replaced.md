Open. **R55: a host that loses its tombstone never gets it again, so a closed session can run again.** It takes a new disk on one of the last voters, and at any later time old disks on the other two.

## How it showed
Found by reading, and shown by a tester of earlier fixes on three real hosts.

A session was closed and deleted. One host got a new disk, and ran for 20 s beside the two that had tombstones. Those were then given their disks from before the close.
A client that had left before the close confirmed the log, and was served. With the first host's disk left alone, it was told `closed`.

## Cause
A tombstone is written once, by a host that held the session (`Node::retire`). Nothing repairs the loss of one, as it would that of a member. A recovery accepts two whole logs beside one empty disk.

## Fix
None has been tried. The holders of a closing tombstone could offer it to the other hosts of its crew when those report a newer disk. Once all three disks have lost the close, this is [R19](r19-unseen-rollback.md).

## Cost
None yet.

## Tests
`on_a_new_disk` in `audit/cases/tombstone_is_not_replaced.py` is expected to fail.

## Attacks
None yet.
