Fixed. **O1427: restoring a suspended session still drops its kept answer if the app was holding its inputs for it.**

- **Promise.** docs/app-interface.md: such an event is given to an upgrade's new version, and nothing runs until an operator resumes the session. O1173 is claimed fixed.
- **Trigger.** An app with `statite_retry` calls `hold_inputs`, and traps on the answer. Then `close --save`, `restore`, `upgrade` and `resume`.
- **Harm.** The service has applied the effect, and the mended app never gets the answer. No command says so. Without the restore it gets it.
- **Cause,** from reading. `keep_for_next_version` sets `failures = 1`. A restored session is not suspended, so its first turn is `Retry::GiveUp`. O1173's fix relies on the retry failing again.
- **Runs.** It failed 3 of 3, and its control passed each time. `662efd6b` drops the answer even without the restore.

Found by the tester of effects and apps.

## Fix
A restored session inherits its original's suspension if it could serve only by dropping the event. That also covers a session which `193c9407` suspended, and which is saved before this release has kept its event.
Other restored sessions try their kept event at once, as before.

To give the restored version the event again was rejected: an app that held its inputs has been promised that it will not get it.

## Cost
Such a session needs `session resume` after its restore.

## Tests
`audit/cases/run O1427` also has a second restore, and the earlier release's disks. The latter passes without the fix too, since this release keeps the event as it recovers them. A save that the earlier release had made was restored once with the fix and once without, and lost its timer only without. No case has such a save.

    audit/cases/run restore_drops_an_awaited_answer
