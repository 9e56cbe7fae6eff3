Fixed. **T905: Losing the donor of a delta sync by pages makes a voter disown its sound base, and the session stops.**

**Promises:** Q20 (one fault costs at most 2 s), Q15 (P11), B4. Not T11: no base was in transit, and all three had one.

**Trigger.** Default settings; links of 200 Mbit/s for bases. A voter is catching up by pages (here the former source, after
one trapped input over 2 s earlier; a restart or a slow host would do). Its donor, the other follower, is killed.

**Harm.** The source lives, and two disks hold a sound base and all the log. Yet nothing is acknowledged for 6 s (128 MiB), and
the client is told `unreachable`. The voter fetches a whole base that it does not need, so the time grows with state and link.
Nothing is lost.

**Cause.** `crates/protocol/src/member/mod.rs:383` spares the base only if the copy was taking *lines* ("The donor was lost
part of the way, which says nothing against the base"). A sync by *pages* that breaks off falls to line 387, and
`invalidate_copy` distrusts the base (line 427). The voter then reports `can_rebuild = false`, and the source has no second disk.

**Runs.** 4 of 4 that were set up (a fifth met `first_source_keeps_a_spoiled_session` in its set-up, which the script now avoids).
Control (the same kill once the sync has ended): 4 of 4 pass, with a gap of 0.03 s.

**Fix to try.** Treat `Phase::DeltaSyncing` like `TakingLines` there: drop the copy and keep trusting the base.

Later, it could not be set up once beside other cases, and showed the bug when run alone.

Found by the tester of storage and replay.

## Fix
A copy that fails during any delta sync, by lines or by pages, is dropped, and its base is still trusted. A delta sync changes only memory.

**Cost.** None is known.

## Test
`audit/cases/run lost_donor_spoils_a_sound_base`. Line numbers above are those of `193c9407`.
