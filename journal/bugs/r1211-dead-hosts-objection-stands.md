Open. **R1211: a dead host's objection is never dropped, and later keeps a healthy session from reopening.**

- **Promise.** 11: a refused session whose data survives reopens by itself. Damage to a base is repaired from other hosts with no operator.
- **Trigger.** A follower's memory fails. It diverges once, and dies before it has built another copy. The other follower agrees with the source, a spare joins, and every log is trimmed past the entry. Later a power cut leaves all three logs and only the source's base, as in R1001.
- **Harm.** The session stays `unconfirmed`, with one base, and its client is told `unreachable`. The documented remedy is to empty the disk of the host that disagrees, but that host is dead and has left the crew.
- **Cause.** Since the fix for R1140 the source stores `Divergences::heard`. Only `on_report` removes an entry, and only for a report from the objector's own host. `allow_donor` passes over the entry while two copies are hot, but keeps it. Once only one is, the source is nobody's donor again.
- **Runs.** It failed in 3 of 3, and the control passed in 3 of 3. The same faults let the session reopen on the build from before that fix, in one run.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run R1211`, which needs `files/flipped_memory.c`.
