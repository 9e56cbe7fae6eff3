Fixed. **T2603: a killed source holds up a named service's calls for 5 s, even if the service honours keys.** With deadlines of 4 s, the open call ends as unknown and the next is never sent, although the server is up. One fault should cost at most 2 s. The outcomes are true.

- **Trigger.** The source is killed while a call is open.
- **Cause.** `Pending::take_over` and `Pending::ask` in `crates/protocol/src/source/calls.rs` wait `SENDER_LOST_AFTER` for the earlier source, whatever the service or the deadline.
- **Fix.** A sender that leaves questions unanswered for 0.5 s counts as silent, so a keyed call is [repeated beside its request](../one-transport.md#repeating-beside-another-hosts-request). A success is believed at once. A 202 or a rejection still waits for the 5 s, since the sender may only be cut off. Once the deadline has passed, 0.5 s end any call.
- **Cost.** The early repeat needs version 7. A call without a key or a deadline still waits 5 s, since its sender may have the only answer. Past the deadline, an answer that a frozen host holds is given up sooner.
- **Tests.** `a_killed_source_holds_a_call_up_for_under_2_s_although_it_may_only_be_cut_off_for_5`, `a_killed_source_does_not_put_off_a_deadline`, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2603
