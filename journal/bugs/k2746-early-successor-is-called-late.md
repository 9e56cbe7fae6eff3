Open. **K2746: the lab's report holds a successor that is seeded early to the 4 s of an urgent one.** Promise 13 fails if the run ends before the move. If the run goes on, it passes, even with a catch-up of 24.7 s.

- **Trigger.** A run that ends between an early seeding and its move, or a session that goes elsewhere.
- **Cause.** With no planned fence to that host, `finish` in `lab/src/seedings.rs` leaves `source_sets_s` empty. `Seeding::judge` takes that for a seeding at full speed.
- **Suggested fix.** Judge a seeding that is not urgent by its own deadline when there is no fence.

Found by a model, on real processes at `58693543`. The case needs a catch-up of over 4 s, which depends on the machine. So its set-up tries heavier loads until it has one.

    audit/cases/run K2746
