Fixed. **T2705: a session that hosts decline after a burst keeps that estimate of its load, and is never let back.** After 60 s it was still `out-of-range`, although it was idle and three hosts in range held nothing.

- **Trigger.** A burst shortly before a pass, and less room on the next hosts than the burst took.
- **Cause.** `Demand::measure` in `protocol/src/source/demand.rs` changes nothing while the source runs no turns. `Node::shortage` and `Shedder::choose` go on by the old figure.
- **Fix.** While a session is out of range or paused, its estimate falls, with a time constant of 8 s, towards what its clients are still offering. Their hellos say how many inputs wait. A session that is offered as much as ever keeps its estimate, so overload does not make it try again and again.
- **Cost.** A paused session whose load comes from timers, or whose clients can offer no more, looks idle, and is tried again after some seconds.
- **Left alone.** `shortage` counts more than one core for a copy, as a test of admission demands.
- **Tests.** The case, and `a_session_that_waits_for_a_host_needs_only_what_its_clients_still_offer`.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2705
