Partly fixed. **T1635: one flipped bit in a follower can stop a session until an operator acts.** `session show` and `status` did not say why, and now do. Nothing is lost. The fix of R1322 brought this in, and lists the stop as a cost.

**Promise.** There is no refusal after a single fault if the sky offered a standby (promise 11). `session show` and `status` say what a session waits for (docs/sessions.md).

**Trigger.** One voter has seeded another, as after any repair, and one of those two is the source. A bit flips in the third, which saves a base before a turn reads that bit.

**Harm.** The session is `stalled` beside two right copies, and clients are told `unreachable`. It was said to wait for "a majority of its crew to answer", and the operator was sent to look for silent hosts or failing disks. Every `/health` answers 200. Only the faulty host's log and its `diverged` counter showed the cause.
`session resume` is refused. Draining, restarting or killing that host changes nothing. Emptying its disk or revoking it ends the stop.

**Cause.** `Provenance::is_outvoted_by` is false, since the two right copies share a past that the third lacks. Each replay from its own base fails again, so `has_open_objection` in `member/consensus/objections.rs` stays true. `could_commit` in `source/commit_watch.rs` reported that as an ordinary stall.

**Fix.** A follower that has passed a [check of the whole state](../checking-seeded-copies.md) since the other two parted is outvoted by them, so the session goes on, and no client is refused during its second replay. A source reports `State::Diverged` with the voters that differ, even while it has no copy. `status` and `session show` name them, and the latter says how to carry on with either state. `the_operator_is_told_why_and_what_to_do` follows that advice.

**Still open.** If the bit flips and reaches that follower's base *before* the check, and the source seeds the new voter, one copy differs from two that share a past. Hosts see the same as in R1680's `with_a_wrong_source`, where the one follower is right, so the session stops. That takes the flipped bit and a change of crew before any turn reads it.
The fix of [T3301](t3301-unread-bit-stops-a-session.md) leaves two like forms with a bit in the source: it has reached the source's base, or the new voter, before the check. Those could be told apart where two right copies have separate pasts, but one of those two would have to lead while the wrong copy is the only hot one.

Seed 274 without incidents met this at `ab9559fa`: the old source diverged as a follower, and the other copies had one donor. That is the story `no_client_is_refused_while_a_wrong_follower_replays_a_long_log`, which now passes.

**Runs.** Before the fix it failed 3 of 3, and its control passed 3 of 3. With an earlier form of its set-up, the build without R1322's fix passed 3 of 3.

Found by the tester of the core's fixes.

    audit/cases/run one_wrong_follower_stops_a_session
