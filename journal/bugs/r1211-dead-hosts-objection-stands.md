Fixed. **R1211: a dead host's objection is never dropped, and later keeps a healthy session from reopening.**

- **Promise.** 11: a refused session whose data survives reopens by itself. Damage to a base is repaired from other hosts with no operator.
- **Trigger.** A follower's memory fails. It diverges once, and dies before it has built another copy. The other follower agrees with the source, a spare joins, and every log is trimmed past the entry. Later a power cut leaves all three logs and only the source's base, as in R1001.
- **Harm.** The session stays `unconfirmed`, with one base, and its client is told `unreachable`. The documented remedy is to empty the disk of the host that disagrees, but that host is dead and has left the crew.
- **Cause.** Since the fix for R1140 the source stores `Divergences::heard`. Only `on_report` removes an entry, and only for a report from the objector's own host. `allow_donor` passes over the entry while two copies are hot, but keeps it. Once only one is, the source is nobody's donor again.
- **Runs.** It failed in 3 of 3, and the control passed in 3 of 3. The same faults let the session reopen on the build from before that fix, in one run.

**Fix.** An objection that has not been repeated for a second is deleted, from the disk too, once a host other than the entry's author is at the log's end. That replaces the rule that passed over it. A former source does the same as a follower, since it gets no reports there. Silence and restarts alone still end nothing, as [R1140](r1140-divergence-is-forgotten.md) needs. **Cost:** one write of the member's metadata.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run R1211`, which needs `files/flipped_memory.c`, and the story `a_dead_hosts_objection_ends_once_a_third_member_has_replayed_the_entry`.
