Fixed. **R1525: after a forced close during a change of crew, a client is falsely told that too few disks are left.** That breaks promise 7. Nothing was lost.

## How it showed
Found by the simulator's maintainer, in [the sweep of fresh seeds](../simulator-excuses.md), with `statite sim --seed 1521160717`.
An unconfirmed session was closed by force while both stations were down, and its crew then became joint. Two voters deleted it before the other two had applied the close.

## Cause
Such a close is proved by tombstones on a majority of each half, and a recovery needs logs on a majority of each half. With tombstones on most of only one half, neither can happen.
The other voters counted the tombstones as empty disks, and told clients to wait for disks that a close had deleted.

## Fix
If a recovery has too few disks, and tombstones alone leave it no majority, clients are told that the session was discarded, as they already were when a station had recorded the close.
Nothing more is deleted: the other voters keep their data, and `status` says `lost`, until the close is repeated. Taking one half for proof would bring back [O906](o906-failed-forced-close-deletes-later.md), since the other half may have served on.

## Cost
None.

## Test
The story `a_close_that_reached_most_of_one_half_of_a_joint_crew_is_not_taken_for_missing_disks`.
