Fixed. **O1624: `resume --drop-event` on a failed step of an import drops another event, and does so although the command fails.**

- **Promise.** The command names what failed, and says that it "is dropped, unless this command fails". O1426's fix refuses the flag if what failed would run all the same.
- **Trigger.** A session is suspended on a timer, and upgraded to a version whose import traps in a step. `resume` advises `--drop-event`, and the operator gives it.
- **Harm.** The step fails again, and the command can exit with 1. But the timer, which that version was never given, is gone, and the mended version does not get it.
- **Cause.** `LifeCycle::resume_without_event` accepts the flag whenever an event is kept, even if a step failed, and `Unfinished::drop_next_event` drops that event. The fix of O1426 brought this in.
- **Runs.** Every run. The build before that fix keeps the timer.

Found by the tester of the fixes to apps and effects.

    audit/cases/run failed_drop_takes_another_event

## Fix
The flag is refused if a step has failed since the event was kept.

## Cost
The kept event can be dropped only after another upgrade.
