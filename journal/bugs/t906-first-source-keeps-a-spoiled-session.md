Fixed. **T906: After a failed turn, a session's first source does not fence to its hot followers.**

**Promises:** Q15 (P11), Q71, and life-cycle.md ("the session fences to one of them that is hot and in range"). Not T7, which
needs "no other host has a hot copy": `session show` had both followers 0.0 ms behind during the outage.

**Trigger.** No fault, default settings. One input traps before the session has ever moved, at an instant when the followers do
not count as hot (the script runs a 0.3 s turn just before). It also happened once by itself, under a steady load of 4.5 ms
turns, in the set-up of another case.

**Harm.** The client is told `unreachable`, and waits 6.3 to 7.4 s (128 MiB, links of 200 Mbit/s for bases) while the source
rebuilds its own copy. Nothing is lost. On unlimited links with an unchanged state it did not fence either (3 of 3), for 0.7 to 1.4 s.

**Cause.** `crates/protocol/src/source/handover/choice.rs:132-134`. `is_starting` is true for the *whole* first term, and then any
copy counts as warm, even one that is still being built. So `is_cold` holds only in the instant between dropping the spoiled copy
and starting the next. If there is no candidate just then, the source never fences.

**Runs.** 3 of 3. Control (one `session move` first): 3 of 3 pass, with a fence and 0.5 to 0.7 s.

**Fix.** Only the first source's first copy counts as starting. Ending that at the start turn would have moved new sessions that were
still waiting for a station's first note.

**Cost.** None.

Found by the tester of storage and replay.

## Test
`audit/cases/run first_source_keeps_a_spoiled_session`. Line numbers above are those of `193c9407`.
