Fixed. **T901: With steady turns of over 50 ms, no follower is ever hot: no bases, no trimming, no planned move, and a slow recovery.**

**Promises:** Q22 (P17: reopens in 5 s; R130's excuse is 60 ms a MiB, and this state is 1 MiB), Q106 (`session move`), Q12 and
Q16 (a planned move before the window ends), B9, and protocol.md's "A member saves a new base once its log has grown...".

**Trigger.** Plain use, default settings, equal hosts. Eight inputs a second of 70 ms each, as for video frames: 56% of a core,
and 7% of `turn_time`. Also seen at ten of 65 ms. It needs every turn over 50 ms and idle gaps under 150 ms, so by my reading a
host five times slower meets it with turns of 10 ms. Four a second of 150 ms did not show it.

**Harm.** The followers keep up, one turn behind, but:
1. They never save a base (`BASE 0@0` for the whole run), so no host trims its log (28 MiB after 40 s; the bound is 16).
   After a power cut that harms the source's disk, everything since the last stop is replayed: 18 s after 30 s of service, 27 s after 45 s.
2. `session move` fails: nothing had moved after 15 s.
3. No planned handover happens. The session moves only once its source has set and stopped (0.41 s without output). Under a
   moving sky for 60 s, gaps were up to 0.33 s, and those stops let followers cut bases.
Nothing is lost.

**Cause.** A copy's lag is the time from an entry's arrival to the *end* of its replay (`protocol/src/member/meter.rs:119,157`),
so it is never less than one turn, and `HOT` is 50 ms (`timing.rs:93`). Both cutting a base (`member/mod.rs:543`) and being a
candidate for a fence (`source/handover/choice.rs:47`) require `is_hot`.

**Runs.** Slow reopening: 3 of 3. No move: 3 of 3. Source sets first: 3 of 3. The three controls (the same
load in turns of 28 ms) passed, once each.

**Fix.** A copy is hot within 50 ms plus the processor time of its longest recent order, up to 250 ms. For cutting a base there is no such cap.

That left steady turns of over 300 ms with no planned move. The cap is there so that one long turn is waited out, and is now twice the length that recurs, if that is more.

**Cost.** A planned move may pause for the rest of the successor's turn.

Found by the tester of storage and replay.

## Test
`audit/cases/run steady_turns_of_70_ms_are_never_hot`, and the story `a_session_whose_every_turn_takes_400_ms_is_moved_without_a_refusal`. Line numbers above are those of `193c9407`.
