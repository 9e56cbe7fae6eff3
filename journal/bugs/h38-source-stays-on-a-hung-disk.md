Fixed. **H38: a session stopped for as long as its source's log disk hung,** with two hot voters beside it. Nothing was lost.

## How it showed
Found by a tester of the clients, who froze the file system under a real source's log. After 18 MiB of entries, which was 15 s at 1,000 inputs a second, nothing more was acknowledged. The session was shown as `serving`.

## Cause
The two followers commit, so the source kept its lease. Entries that it had not synced stayed in its memory, and turns stop when there are too many.
Only a follower was passed over for a slow disk, and a host drains itself only for an error.

## Fix
A source whose write has waited for 2 s, and which has used half of its room for unsynced entries, excludes its own host, if a majority of the voters report disks that work (`source/review.rs`). It then fences, which needs no sync of its own once the log is committed.
The next source replaces it like any follower that has stalled. If the other disks are slow too, moving would gain nothing, and it stays.
While a source is in range, no planned fence goes to a follower whose disk has stalled.

That `/health` still answered 200 for such a host was [H40](h40-hung-disk-is-called-healthy.md).

## Cost
A stall of the source's disk alone costs a handover once 8 MiB of entries are waiting. If the only other host in range then sets, the session is refused until the stall ends or another rises, where it might have served for as long again.

## Tests
`a_source_whose_disk_hangs_hands_over_and_is_replaced` failed with a refusal as `unreachable`. The tester's own case, which needs mounts, now passes.

## Attacks
Its author ran fresh simulator seeds, plain and harsh, which draw slow and full disks.
A tester froze real sources' disks, and found two harms that the fix brought in. If the stalled host has the longest window, its successor hands straight back to it, which costs an election and 400 ms. If the only other host in range soon sets, the session is out of range until the stall ends (6 s in the case), where the earlier build served throughout.
The two conditions above came from that. Both of the tester's cases now pass, and `but_not_while_it_has_room_for_what_it_cannot_sync` failed with the first fix.
No story shows the hand-back, since the stage's successor never fenced to the stalled host. The rule against it was tried only on real hosts, in the tester's case with the wait for 8 MiB taken out.
Another tester reran those two cases and the first on real hosts with both conditions in place, and all three passed.
