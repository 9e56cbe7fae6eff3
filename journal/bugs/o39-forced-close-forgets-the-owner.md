Fixed. **O39: a forced close forgot who owned the state, and two restored copies served.**

## How it showed

Found by a tester of the operator's tools.

A suspended session was restored, and the copy was closed and saved. The original was then closed by force while it had no source, and restored again. While that copy's hosts were frozen, the first copy's save was restored too, and both served.

## Cause

A host without a live copy cannot read the owner from its log, so its tombstone had none. The search then asked every host, but only about open copies. It missed the closed owner and gave out its epoch again, and the line of owners forked.

## Fix

A tombstone names the session in which its state began. The search asks every host that answers for the newest owner in any of its logs and tombstones, and starts there.
This also covers a record that was lost with an old disk, which keeping the owner in a replica's metadata would not.

That left two owners which show no record. A `lost` copy cannot be read, so it stops a search that ends at a record which may be incomplete, until it is closed.
And a stalled command may have yet to tell its copy that it is the owner. So each copy that has not started is now told of the new owner first, and then refuses that command.

## Cost

One field in a tombstone, and one more request to every host in each search. A restore or a resumption also waits for a commit in each copy that it sees as `restoring`.

## Tests

Case `forced_close_forgets_the_owner`. Without the fix: `two copies of one state serve`. With only the first part of the fix, its function `the_owner_is_lost_for_a_while` started a second copy,
and `a_stalled_restore_cannot_start_its_copy_after_a_forced_close_has_lost_its_record` found that `both copies own the state`.

## Attacks

The first case was run again, and the bug did not show. The two other owners were found by reading the fix.
A tester then ran the random mix of restores, resumptions, forced closes, freezes and emptied disks that had shown two copies serving in 4 of 10 runs. In seven runs of ten minutes, with 669 copies, two never served.
Pausing the closed owner's hosts just while they are asked for the newest owner did no harm, since the search is repeated before each write. Hosts that miss that question every time, and answer all the others, were not tried.
