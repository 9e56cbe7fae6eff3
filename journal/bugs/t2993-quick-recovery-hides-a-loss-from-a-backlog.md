Fixed. **T2993: after a recovery that took under 350 ms, a client with a long backlog had neither a new input served nor a refusal within 2 s.**

- **How it showed.** Seed 38 of `a_fixed_set_of_seeds_keeps_every_promise_and_meets_every_kind_of_fault`, once the fix of [R2903](r2903-unread-base-counts-as-a-second-disk.md) had changed its course. A power cut of 10 ms struck the crew just after an earlier outage had left 85 inputs waiting.
- **Cause.** A client knows of a fault by a silence, or by `Emit::lost_member`. A source set that after an election, and not after a recovery.
- **Fix.** A member that joins a crew which is being recovered notes the time, and as a source reports that as a loss.
- **Left.** The time is that of the recovery and not of the fault, so the refusal can be late by their difference less 200 ms. A seed's course changes with the protocol, and no story pins this one.

Found by a model.
