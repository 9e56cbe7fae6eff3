Open. **K2746: the lab's report holds a successor that is seeded early to the 4 s of an urgent one.** Promise 13 fails if the run ends before the move. If the run goes on, it passes, even with a catch-up of 24.7 s.

- **Trigger.** A run that ends between an early seeding and its move, or a session that goes elsewhere.
- **Cause.** With no planned fence to that host, `finish` in `lab/src/seedings.rs` leaves `source_sets_s` empty. `Seeding::judge` takes that for a seeding at full speed.
- **Suggested fix.** Judge a seeding that is not urgent by its own deadline when there is no fence.

Found by a model, on real processes at `58693543`. The case is a dry run, which judges seedings with the same code. On real processes the catch-up took from 4.7 s to 70 s, by the machine's speed, and the control failed once the successor was truly late.

    audit/cases/run K2746
