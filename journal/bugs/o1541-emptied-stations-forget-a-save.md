Fixed. **O1541: once every station has been emptied, a plain close deletes inputs that a save lacks, if the host that gave the save is silent.**

- **Promise.** docs/sessions.md: "A session that has been saved is not deleted with inputs, effects or an upgrade that the save lacks."
- **Trigger.** One host gives a save while the rest of its crew is frozen, and dies. Both stations get new disks and `--init`. The crew returns and acknowledges a note, and an operator on another machine closes the session.
- **Harm.** `close` exits with 0, and the note is in no save.
- **Cause.** Only the stations and that host knew of the save. The source refills the stations without it, and their records then count as whole. `close` asked about silent hosts only at [sites without stations](../no-sites-without-stations.md).

Found by the second reader of the replaced tests, in putting back O2's case.

    audit/cases/run O1541

## Fix
Such a session now waits for an operator's word ([O1405](o1405-emptied-stations-forget-a-forced-close.md)). The command records it as saved if a host of its cell is silent then, and no station has heard from that host since it started.

## Cost
A plain close of such a session needs `--save` or `--discard-unsaved`, even if it was never saved.

The same rule covers a save from before a site had stations: `a_save_from_before_stations_holds_up_a_close_while_its_host_is_silent`.
