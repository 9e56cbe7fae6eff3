Fixed. **R1690: a host that has restarted obeys a release from before its restart, and deletes the last copy of acknowledged inputs.** That breaks promise 15.

## How it showed
Found by the simulator, in seed 1520243438 of [a sweep](../simulator-excuses.md). A former member was rightly released. Its crew's three disks were then emptied, its own was put back, and the release arrived again, 36 s late.
That seed now takes another course, so the story was written from its description. Real processes have not shown it: by reading, QUIC delivers nothing to a later process.

## Cause
A release names an identity. A live identity ends with its process, but a recovered replica keeps the one on its disk through every restart, so a release of any age matched it.

## Fix
A recovered replica obeys a release only if the sender has answered one of its probes of the last second as a live member of the releasing crew (`Node::is_release_current`). A release that tells of a close is obeyed as before.

Echoing the probe in the release would do too. But builds that already speak protocol 5 could not read that message, and could not be drained during an upgrade.

## Cost
A source sends its release before its answer, so a recovered replica usually goes one or two probes later, which is 100 ms and a round trip.
It keeps its files, and holds up a drain, for as long as the round trip to the source exceeds 0.9 s.

## Test
The story `a_release_from_before_a_restart_deletes_nothing`, and the unit test `a_restarted_host_is_released_only_by_a_member_of_that_crew_that_has_just_answered`.
