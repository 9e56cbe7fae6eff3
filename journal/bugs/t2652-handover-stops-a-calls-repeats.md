Open. **T2652: a planned handover stops the repeats of a call to a service that honours keys.** With no move, an unanswered request is repeated after 5 s, and succeeds. After a move it ends as unknown at its deadline.

- **Trigger.** One dead connection, and a move before the repeat.
- **Cause.** `Sender::due_at` in `senders/mod.rs` makes no request once the new source has asked about the call. `Pending::take_over` waits for as long as the answer is `Running`.
- **Suggested fix.** Let the new source repeat a keyed call once the old request has been silent for its time, as it does an effect.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2652
