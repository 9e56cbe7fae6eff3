Fixed. **O2774: one flipped bit reaches all three copies, and the app then gives wrong answers.** It counted 1,099,511,627,777 for 1, and no host noticed.

- **Trigger.** A bit flips in a follower's memory. Two members are replaced from that copy before any turn reads it.
- **Cause.** Nothing compares a seeded copy with that of a second host.
- **Fix.** Each time that the voters have changed, the source logs digests of its whole state, and every copy compares. [The decision](../checking-seeded-copies.md) has the cost and the limits. The donor then replays from its own base, and the new member is outvoted and seeded again. If the donor's base has the damage too, the session stops, since nothing shows who is right.
- **Tests.** The case, and the story `a_wrong_follower_is_found_when_it_seeds_another_and_both_are_mended`.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2774
