Fixed. **T3301: one flipped bit in a source, which no turn ever reads, stops the session at its next change of crew.** Nothing is lost. The operator must either restore it from a follower, or empty the two right disks.

- **Promise.** 11: there is no refusal after one fault with a standby. Every turn in the log is right, and both followers have the right state.
- **Trigger.** A bit flips anywhere in the source's copy, even in free memory. A voter is then replaced, as happens every few minutes under a moving sky. It is the same if the bit flips in the follower that is about to take over (seen once, with a drain of the source).
- **Harm.** The session is `stalled` until an operator acts, and clients are told `unreachable`.
- **Cause.** The source logs digests of its own damaged state (`Machine::fill_in_check`). The entry is committed before anybody compares, and `passes_check` then fails on every right copy, at every replay. That is treated as a wrong turn, although the two followers agree with each other and with all that was emitted.
- **Brought in by a fix?** Yes, by that of [O2774](o2774-flipped-bit-spreads-to-every-copy.md). [Its decision](../checking-seeded-copies.md) does not list this cost. `58693543` passes the case.
  There such a bit stops the session only if a turn reads it, or the sweep reaches its slice, while that copy is the source. A sweep of 256 MiB takes a million turns, so the copy has usually been dropped or become a follower by then.
- **Fix.** If two voters fail a check, the source replays it on its own base. If that fails too, and its state and another voter's have separate pasts, it logs in the crew that the checks so far are void. Replays then pass over them, and a new check begins. See [the decision](../checking-seeded-copies.md#a-check-from-a-wrong-source).
- **Cost.** The source loads its copy once more whenever two voters fail a check, also if they are the wrong ones. Nothing was emitted during that time before either.
- **Left.** The session still stops if the bit has reached the source's own base, or if the source has seeded the new voter with it. Both are now listed under [T1635](t1635-one-wrong-follower-stops-a-session.md).

Found by a model. In the control no bit flips. The stories `a_check_that_a_wrong_source_has_logged_stops_nothing_now_or_at_a_later_replay` and `a_void_check_is_made_again` show the rule.

    audit/cases/run T3301
