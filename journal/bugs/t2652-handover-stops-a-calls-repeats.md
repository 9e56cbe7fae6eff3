Fixed. **T2652: a planned handover stops the repeats of a call to a service that honours keys.** With no move, an unanswered request is repeated after 5 s, and succeeds. After a move it ends as unknown at its deadline.

- **Trigger.** One dead connection, and a move before the repeat.
- **Cause.** `Sender::due_at` in `senders/mod.rs` makes no request once the new source has asked about the call. `Pending::take_over` waits for as long as the answer is `Running`.
- **Fix.** The old source answers `Silent` once it would have repeated the call itself. The new one then [repeats it](../one-transport.md#repeating-beside-another-hosts-request), and treats the old request as one of its own that is still open.
- **Cost.** It needs version 7, for that answer and for the earlier claims in the ledger. A keyed call that is silent for over 5 s is now repeated after a move, as it always was without one.
- **Tests.** `a_call_is_repeated_after_5_s_without_progress_and_no_sooner_wherever_the_session_is`, `no_later_source_believes_what_may_be_said_of_a_key_that_the_first_is_still_running`, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2652
