Fixed. **R3000: after an accepted loss a call is sent again, if the hosts' backups are from before `cluster raise 7`.**

- **Promise.** 92: a named service gets each call at most once. [services.md](../../docs/services.md) makes no exception for an accepted loss.
- **Trigger.** The hosts are backed up at version 6, as one would before an upgrade. The cluster and the session are raised, and a timer sends an order. The disks go back to the backups, and an operator accepts the loss.
- **Harm.** `resume` said "Named services may have had its calls up to number 1. None of those is sent again". The timer fires again, and the server gets the order twice.
- **Cause.** `Confirmation::new` (`protocol/src/source/confirmation.rs`) keeps `lasting` only if the *recovered* crew is at version 7, and a crew is raised only once it is confirmed. So no `Note::AfterLoss` is logged.
  `known_to_stations` (`cli/src/commands/session/resume/lasting.rs`) reads the stations' record, and does not look at the crew's version. By reading, the numbers of transient outputs do not jump either ([O2761](o2761-track-is-dead-after-an-accepted-loss.md)).
- **Brought in by a fix?** The false assurance came with the fix of [O2765](o2765-accepted-loss-sends-a-call-again.md). `58693543` repeats the call too, and says nothing.
- **Fix.** Only a session that has been raised records any `Lasting`. So if a station has one, the confirmation that accepts the loss raises the crew to version 7, and logs the note. `resume` has one answer again, and it is true.
- **Left.** A session that has made no call and barred no client leaves no such record, so the numbers of its transient outputs do not jump in this case.

Found by a model. In the control the backups are made after the raise.

    audit/cases/run R3000
