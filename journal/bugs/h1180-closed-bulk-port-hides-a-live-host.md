Fixed. **H1180: a learner that can get no base is never passed over, so a drain never ends, or a session stops beside an idle, healthy host.**

**Promise.** A session stays on a host that is overhead (promise 12), and `host drain` empties a host (operating.md). It is of the kind of H41 and H907.

**Trigger.** A host's bulk port is unreachable while its live port works, as behind a firewall with only the first port open. One such host holds up a drain. Two that rise next stop the session. With one, a handover succeeded in the one run that was tried.

**Harm.** The crew sets, and clients are told `unreachable` while a healthy host is in range and idle. That lasted for all of the 160 s that were watched, and ended 2.3 s after the two hosts were killed. Their `/health` says `ok`, and `status` calls them `up`. With two such hosts, a crew that had lost a voter also stayed at two bases for all of 150 s.

**Cause.** By reading: `Follower::watch_base` in `protocol/src/source/follower_tracker.rs` times a missing base only for voters, so `is_stuck_without_base` never holds for a learner. Its log grows, so it is not lost, and it reports no load, so it is not too slow. It fails a fetch every 1.2 s without end. Timing learners may not be enough: `Exclusion::Stalled` lasts 3 s, so two such hosts could take turns.

**Runs.** The drain failed in 6 of 6 runs, and the handover in 5 of 5. The controls, with the ports open, always passed.

**Fix.** A member reports for how long its fetches have kept failing. After 1.25 s it may use any donor, in case the advised one is at fault. After 5 s the source passes it over for two minutes, if another host is in range.
So it does with a voter whose base is stuck, where it was 3 s. Once no other host is left, all are tried again.

**Cost.** Each such host still delays a handover or a repair by about 7 s, and each new source finds them out afresh. Their `/health` still says `ok`.

Found by the tester of operators' tools, disks and signals.

    audit/cases/run closed_bulk_port_hides_a_live_host
