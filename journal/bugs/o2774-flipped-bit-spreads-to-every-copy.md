Open. **O2774: one flipped bit reaches all three copies, and the app then gives wrong answers.** It counted 1,099,511,627,777 for 1, and no host noticed.

- **Trigger.** A bit flips in a follower's memory. Two members are replaced from that copy before any turn reads it.
- **Cause.** Nothing compares a seeded copy with that of a second host.
- **Suggested fix.** Log a hash of the whole state after each seeding.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2774
