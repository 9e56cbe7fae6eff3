Fixed. **O1727: `session resume` with no flag drops a timer that waits for memory, and says that dropping it takes `--drop-event`.**

**Promise.** docs/sessions.md and the command's own words: the event is tried again, and if it suspends the session again the operator can upgrade or give `--drop-event`. docs/app-interface.md does describe the drop, so it may be the message that is wrong.

**Trigger.** The hosts lack memory for a timer's turn, in an app without `statite_retry`. An operator resumes the session, as its status suggests, before the memory is back.

**Harm.** The timer is lost, and the command does not say so. Left alone, it would have run once there was memory. An app with `statite_retry` keeps it.

**Cause.** `Note::Resumed` sets `last_chance`, and the next failure is logged without a suspension. `resume.rs` prints the same sentence for every suspension.

**Fix.** The command now says that such an event is dropped. The drop itself stays: `193c9407` documents it, and it is the only way past a turn that can never fit.

**Cost.** None.

**Runs.** It failed in 3 of 3 runs, and the control passed in all.

Found by the tester of apps and clients.

    audit/cases/run resume_drops_an_event_that_awaits_memory
