Fixed. **O1609: `restore --json` gives no warning before the copy starts of the inputs that it lacks.**

- **Promise.** It says that before the copy starts, and again in its report (saving.md, O1452).
- **Trigger.** An older save is restored with `--json`, and the report is lost.
- **Harm.** The copy serves without acknowledged inputs, and nobody has been told.
- **Cause.** `OperatorArgs::warn` in `operator_args.rs` prints nothing with `--json`, although it writes to standard error.
- **Runs.** It failed in 3 runs of 3, and the control passed as often.

Found by the tester of stations.

    audit/cases/run json_restore_dies_before_its_report

## Fix
The warnings go to standard error with `--json` too.

## Cost
A script that joins both streams no longer gets plain JSON from a restore that warns.
