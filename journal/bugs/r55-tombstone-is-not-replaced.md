Fixed. **R55: a host that lost its tombstone never got it again, so a closed session could run again.** It took a new disk on one of the last voters, and at any later time old disks on the other two.

## How it showed
Found by reading, and shown by a tester of earlier fixes on three real hosts.

A session was closed and deleted. One host got a new disk, and ran for 20 s beside the two that had tombstones. Those were then given their disks from before the close.
A client that had left before the close confirmed the log, and was served. With the first host's disk left alone, it was told `closed`.

## Cause
A tombstone was written once, by a host that held the session (`Node::retire`). Nothing repaired the loss of one, as it would that of a member. A recovery accepts two whole logs beside one empty disk.

## Fix
Each host names its closed sessions to their last voters (`node/tombstone_repair.rs`). One that has neither the session nor such a tombstone asks for it, and stores a copy, which it passes on in turn.
The sweep is repeated after 1 s when a host starts or hears of a new disk, and the pause then doubles up to a minute. So a disk that was put back to before the session began is repaired too.

A copy has no vote on who owns the state, because the lost tombstone may have recorded an owner that the sender lacks. A tombstone from a close without a source is copied only from a majority, since the others may have served on.

If all three disks lose the close before one of them has been repaired, this is [R19](r19-unseen-rollback.md).

## Cost
Three new messages between hosts. An idle host sends two small ones a minute for each of its closed sessions, and sweeps at most 64 sessions a second. A copy is marked by a value of `ending` that no tombstone had, so no stored type has changed.

## Tests
`on_a_new_disk` in `audit/cases/closing/tombstone_is_not_replaced.py`, and the stories in `tombstones.rs`. All but the last story fail without the fix.

## Attacks
Each of the three disks was emptied in turn, with no news of it, and a forced close was made to reach one voter only (both in `tombstones.rs`).

A tester emptied the three disks in turn on real hosts, and then gave old disks to a crew that the session had left. Its client was told `closed`.
With one, two and three copies among the tombstones, no second restore passed a first whose hosts were frozen. With three copies and no restored session, a restore needs `--original-will-never-run`, and its refusal says that no host saw the close.
A tombstone that returns only after old disks have been confirmed stopped nothing: [R73](r73-voter-returns-with-more.md).
