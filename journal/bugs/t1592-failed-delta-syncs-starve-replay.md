Fixed. **T1592: a follower whose delta syncs time out tries them again without end, and falls ever further behind, although replay would catch up in seconds.** Nothing is lost.

**Promise.** A copy that is behind becomes hot by replay or by a delta sync, whichever is sooner (docs/protocol.md, and promise 13).

**Trigger.** A follower is 15 s behind, as after a freeze, and its donor does not answer on the bulk port. The app needs about a quarter of a core.

**Harm.** After 45 s the follower was over 30 s behind. It can neither stand by nor be handed the session. With `catch_up = "replay"` it was hot within 7 s.

**Cause.** A delta sync stops the copy for `TRANSFER_TIMEOUT`, which is 1 s, and then reports `Ready` at the same position. `Projection::on_ready` in `member/projection.rs` takes that for a gain, since it compares only the lag with the time taken. `delta_sync_if_behind` asks again after one window of 150 ms, so replay gets about a seventh of the time. Only failed bases change the donor.

**Fix.** After a delta sync that brought nothing and stopped it for over 0.5 s, a copy only replays for 8 s.

**Cost.** After a passing fault of its donor, a copy that needs pages gets them up to 8 s later.

**Tests.** Before the fix, case `failed_delta_syncs_starve_replay` failed in 3 of 3 runs. Its control passed in all.

Found by the tester of the core.
