Open. **T2705: a session that hosts decline after a burst keeps that estimate of its load, and is never let back.** After 60 s it was still `out-of-range`, although it was idle and three hosts in range held nothing.

- **Trigger.** A burst shortly before a pass, and less room on the next hosts than the burst took.
- **Cause.** `Demand::measure` in `protocol/src/source/demand.rs` changes nothing while the source runs no turns. `Node::shortage` and `Shedder::choose` go on by the old figure.
- **Suggested fix.** Let the estimate fall while a session is stopped, or try the session again after a while. By reading, `shortage` also lacks the `min(1.0)` of `lacks_time_for`.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2705
