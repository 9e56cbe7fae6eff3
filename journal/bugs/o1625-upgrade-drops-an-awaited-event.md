Fixed. **O1625: an answer on which `193c9407` suspended a session is still dropped if the app held its inputs for it.**

- **Promise.** docs/app-interface.md: an upgrade's new version is given the event. O1270 and O1427 are claimed fixed, also for sessions that `193c9407` suspended.
- **Trigger.** Under that release, an app with `statite_retry` calls `hold_inputs` and traps on the answer. With this one it is upgraded and resumed, in place or after a restore.
- **Harm.** The service has applied the effect, and the app never gets its answer. In place, it does get it if the new version has no `statite_retry`.
- **Cause.** `Wasm::has_dropped` asks `is_kept_by_its_tape`, which looks at whether inputs are held now. The failure has ended that hold.
- **Runs.** Every run.

Found by the tester of the fixes to apps and effects.

    audit/cases/run upgrade_drops_an_awaited_event

## Fix
`has_dropped` no longer asks about the hold. No turn runs in a suspended session, so an awaited event that the app does not have waiting has been dropped.

An app with `statite_retry` keeps it for its next version. So if an earlier release has already upgraded the app to one that has that handler, only a further upgrade's version gets the event.

## Cost
Such a session needs `session resume` after a restore, as in [O1427](o1427-restore-drops-an-awaited-answer.md).
