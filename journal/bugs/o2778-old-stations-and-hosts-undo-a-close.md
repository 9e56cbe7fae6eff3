Open. **O2778: a closed session serves again with no operator's word, and acknowledges an input.** The fault model says that this takes `--accept-loss`.

- **Trigger.** Its first crew and both stations are put back to backups, while its last crew is down.
- **Cause.** The recovery does not wait for the three silent hosts, which have its tombstones. `gap_hiding_an_end` guards only `resume`.
- **Suggested fix.** None has been built. [Keeping names and closes on hosts](../names-and-closes-on-hosts.md) has a design. It cannot pass this case unless a recovery also waits while half of all hosts are silent.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2778
