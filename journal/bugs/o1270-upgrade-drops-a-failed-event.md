Fixed. **O1270: `resume` drops the timer or answer on which `193c9407` suspended a session, and says that it is tried once more.**

- **Promise.** sessions.md#resuming, and the output of `resume` itself.
- **Trigger.** An app without `statite_retry` fails on a timer or an answer under `193c9407`. The cluster is upgraded, the app is mended, and the session is resumed.
- **Harm.** The app never gets the event, and the operator is told the opposite.
- **Cause.** From the code: `on_failure` keeps the event only if its tape begins with `Revision::KeptEvent`, which that release did not write. `resume` prints the same words for both.
- **Runs.** Each form failed 3 of 3 times, once with both binaries live. The control passed its one run after its set-up was mended.

Found by the tester of the operator's tools.

    audit/cases/run O1270

## Fix
The suspension still has the event. The first entry that this release logs for such a session has the app keep it after all. The case now demands the event whatever `resume` says.

A timer stays dropped if the earlier release has upgraded the app since, because that upgrade may have cancelled it. So does the event of a save that the earlier release made. For an app with `statite_retry`, see [O1625](o1625-upgrade-drops-an-awaited-event.md).

**Cost.** Such a session is suspended again if it is resumed with the faulty app, as in [O929](o929-resume-drops-the-failed-event.md). The timer's deadline was not kept, so the app's clock may be just short of it.
