Fixed. **R2902: a crew that a returning host has stopped serves again by itself, with 1 of 31 acknowledged notes, if that host's disk is lost before the recovery.**

- **Promise.** A host that returns with more [stops the session](../../docs/protocol.md#after-a-recovery), however late, until an operator accepts the loss. The rollback is outside the fault model only while nobody can see it, and here two running members have seen the proof.
- **Trigger.** The first crew and both stations go back to backups, and serve. A host of the later crew returns and stops them. Its disk is emptied before the crew has been recovered, which lasts as long as any voter is down.
- **Cause.** `Node::on_contradiction` (`node/contradictions.rs`) keeps only the host's number, and only in memory, so that the next census asks it again. It then answers that it has nothing. [R86](r86-census-forgets-a-proof.md) logs a proof only once a census has found it, and admits this.
- **Fix.** A member that is contradicted stores the host in its metadata, as one of its newest crew's `hosts_ahead`, and is sealed only once that is synced. A recovery takes those hosts from every voter's disk, unless a confirmation or an accepted loss has come since. The map in memory is gone. Version 6 has that field, so nothing waits for a raise.
- **Cost.** One write, on a crew that is stopping anyway.
- **Left.** If only one follower hears the proof, and the returning host's disk is lost before it repeats that, the other two replace that follower and serve on.

Found by a model, from R86's note. In the control the host restarts on its own disk, and the session waits for an operator.

The story is `a_crew_that_a_host_has_stopped_waits_for_an_operator_although_that_hosts_disk_is_lost`.

    audit/cases/run R2902
