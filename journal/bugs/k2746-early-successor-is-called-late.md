Fixed. **K2746: the lab's report held a successor that was seeded early to the 4 s of an urgent one.** Promise 13 failed if the run ended before the move, or the session went elsewhere. If the run went on, it passed, even with a catch-up of 24.7 s.

Found by a model, on real processes at `58693543`. It blamed 13 successors in the run of 600 sessions.

- **Cause.** With no planned fence to that host, `finish` in `lab/src/seedings.rs` left `source_sets_s` empty. `Seeding::judge` took that for a seeding at full speed.
- **Fix.** Such a seeding is held to the promise's own limit: hot 4 s before the window ends of the host that was the source when it had its base. One that catches up within 4 s passes as before, since it may be a follower that no move waits for.
- **Not chosen.** Judging it by the deadline in its notice. The runtime sets that deadline, so it could excuse itself.
- **Cost.** One field for each seeding in a machine's share of the report.

Tests: `an_early_seeding_with_no_fence_is_late_only_if_it_misses_both_limits`, and a dry run, which judges seedings with the same code:

    audit/cases/run K2746
