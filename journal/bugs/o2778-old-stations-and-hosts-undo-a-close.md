Open. **O2778: a closed session serves again with no operator's word, and acknowledges an input.** The fault model says that this takes `--accept-loss`.

- **Trigger.** Its first crew and both stations are put back to backups, while its last crew is down.
- **Cause.** The recovery does not wait for the three silent hosts, which have its tombstones. `gap_hiding_an_end` guards only `resume`.
- **Attempt.** The source gave its tombstone to three hosts outside the crew. With a seventh host that kept its disk, the session then stayed closed. It was taken back: a tombstone has the session's backups deleted when they start, and five stories rightly demand that those are kept to be saved. [The decision](../names-and-closes-on-hosts.md) says what would do instead.
- **No storage passes this case.** Of six hosts, three are put back and three are down. Those that answer have the same bytes as after a power cut with three dead hosts, which must need nobody.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2778
