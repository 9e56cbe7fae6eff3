Fixed. **R1110: A source that sets while it runs a backlog hands over late, and its client is refused.**

Found by the simulator, when new messages between stations changed the random delays of seed 24995. It has not been shown with real processes.

A client returned after 35 s, 1.2 s before the source set. The successor replayed at half the source's speed, and so was not hot when the handover was due. Nothing was served for 0.5 s, and the client then reported a refusal, with no fault of any host.

## Cause
No follower makes a delta sync while the source runs a backlog, since it expects to catch up afterwards. That held until the source was out of range. A copy that had been hot also waited until it was 0.8 s behind.

## Fix
In the source's last second, a successor that is behind may make its delta sync at once. One that takes longer than a second still ends after the source has set, as for any successor that is late.

That left hosts which choose for themselves how to catch up, since they replay a lag of under 3 s. A source that is about to set now slows to their pace: while its successor is behind, it runs turns for 15 ms in every 115 (`source/slow_successor.rs`).

## Cost
That delta sync slows a source that is busy. In its last 2 to 11 s, a source runs a backlog no faster than its successor will.

## Test
Seed 24995 in `seeds_that_once_failed_keep_every_promise` failed without the first part. The story `a_source_that_sets_during_a_backlog_hands_over_in_time_to_a_slower_successor` fails without the second.
