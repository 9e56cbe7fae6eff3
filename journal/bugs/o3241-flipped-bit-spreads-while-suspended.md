Fixed. **O3241: while a session is suspended, one flipped bit still reaches all three copies, and the app gives wrong answers once it is resumed.** It counted 1,099,511,627,777 for 1, and no host noticed. It is what is left of [O2774](o2774-flipped-bit-spreads-to-every-copy.md).

- **Promise.** 8: a session never silently diverges. [protocol.md](../../docs/protocol.md) says that after each change of voters the next entries have digests of the whole state, "so that no donor's damage spreads".
- **Trigger.** A session is suspended, and a bit flips in a follower. The other two members are replaced from that copy before an operator resumes it. Under a moving sky that takes only a few minutes.
- **Cause.** `may_check` in `source/pipeline.rs` needs `is_open_for_turns`, which is false for a suspended session. Its crew still changes. The check runs at the resumption, and then compares three copies of one past.
- **No fix brought it in.** `58693543` has no check at all, and fails the case too.
- **Fix.** A suspended session is checked too. Its batches run no turn. It costs such a session a few entries at each change of voters.

Found by a model. In the control the session is resumed before the bit flips, and the first check finds it.

    audit/cases/run O3241
