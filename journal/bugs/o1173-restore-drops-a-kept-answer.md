Fixed. **O1173: restoring a suspended session drops its kept answer, although nobody has resumed it.**

**Promise.** docs/app-interface.md: an answer whose turn fails is kept, and "is tried once more when the session is resumed". docs/sessions.md: it is dropped if it fails again, "so upgrade a faulty app first".

**Trigger.** An app without `statite_retry` traps on an effect's answer, and is suspended. The operator runs `session close --save` and `session restore`, and then upgrades to a mended version and resumes.

**Harm.** The service has applied the effect, and no version gets its answer. Every command succeeds, and none warns. The save still has the answer, but each restore of it runs the faulty version first. In O929 an operator at least chooses to resume, and is warned.

**Cause.** `BaseMetadata::into_restored` leaves the suspension behind, while the kept event stays in the app's state. So the restored session retries it at once in the faulty version. That one failure suspends nothing, and `Retry::GiveUp` drops the event. By the code, a kept timer goes the same way.

**Runs.** 3 of 3. The control, with no restore, passed 3 of 3.

Found by the tester of apps, SDKs and clients.

    audit/cases/run restore_drops_a_kept_answer

## What was tried
The restored session inherited the suspension whenever the app had a kept event. The case then passed. But a session whose timer had failed no longer served once it was restored, and two tests in `crates/cli/tests/operator/owners.rs` depend on that, as operators' scripts may. So the change was left out.

## Fix
Since the rest of [O929](o929-resume-drops-the-failed-event.md) was fixed, an event that fails again is still kept, and suspends the restored session. That costs what the first attempt did, but only if the event really fails again.
