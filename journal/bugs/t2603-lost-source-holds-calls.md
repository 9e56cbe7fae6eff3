Open. **T2603: a killed source holds up a named service's calls for 5 s, even if the service honours keys.** With deadlines of 4 s, the open call ends as unknown and the next is never sent, although the server is up. One fault should cost at most 2 s. The outcomes are true.

- **Trigger.** The source is killed while a call is open.
- **Cause.** `Pending::take_over` and `Pending::ask` in `crates/protocol/src/source/calls.rs` wait `SENDER_LOST_AFTER` for the earlier source, whatever the service or the deadline.
- **Suggested fix.** Repeat a keyed call once an election has replaced its sender. End any call at its deadline, also while its sender is being asked.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2603
