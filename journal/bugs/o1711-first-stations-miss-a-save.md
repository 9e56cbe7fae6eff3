Fixed. **O1711: after an upgrade from a site without stations, a plain close deletes inputs that a save lacks, if the host that gave the save is silent.**

- **Promise.** docs/sessions.md: "A session that has been saved is not deleted with inputs, effects or an upgrade that the save lacks."
- **Trigger.** `add-stations --disks-are-current` runs before the stations are listed.
- **Cause.** [O1541's fix](o1541-emptied-stations-forget-a-save.md) recorded the possible save only at the stations that the command's own configuration listed, and that had none.

Found by the tester of the operator's tools.

## Fix
Unless every station has recorded the possible save, the session's hosts store it, as they do a real one. The word is given only then.

Always asking the hosts made O1541's case hang, probably because a confirmed source clears their mark before the command sees it stored.

    audit/cases/run O1711
