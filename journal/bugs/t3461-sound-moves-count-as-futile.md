Open. **T3461: after one burst of lateness on the ground, moves that help are counted as futile, and a source that its client cannot hear is kept for 3.4 s.** The client is refused as `unreachable`, with two hot standbys and after 9 s in which all was well. Without the burst each such source is left in 1.0 s, with no refusal. Nothing is lost.

- **Promise.** 11: no refusal after a single fault if there is a standby. [T3380](t3380-bursts-of-lateness-keep-moving-a-session.md) says that a client which gets nothing still leaves within a second, after a calm of 6 s.
- **Trigger.** The ground's round trip is 1 s for some seconds. Later one source loses its link down to the ground, and 9 s after that move so does the next. The first is usually left in time. The second is not, and nor was a third.
- **Cause,** by reading. `BackOff::confirm` in `source/handover/back_off.rs` sets the count to 2, and from there `forgotten_after` is 60 s or more. `after_move` adds one for every further move, even one that helps at once, and each doubles both `calm` and the wait in `reasons.rs`.
  So the calm that makes an outage new becomes 12 s and then 24, and the count is cleared only after 120 and then 240 s without a complaint. Why the wait ends at 3.4 s, and not at the 4.8 and 9.6 that the count allows, was not traced.
- **Brought in** by the fix of T3380. On `58693543` every source is left in 1.0 s.
- **Suggested fix.** Keep two counts. The one for a client that gets nothing should be cleared after `calm`, as it was. Only the one for poor service needs the long memory.

Found by a model, on real processes.

    audit/cases/run T3461

That case is in `cb1aa2f9`, and has yet to pass through a full run of CI and be merged.
