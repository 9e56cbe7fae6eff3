Fixed. **H1186: with its output on a full disk, `token` panics, and other commands write nothing and exit with 0.**

**Promise.** The exit status is 0 for success, and 2 if the command could not run (operating.md).

**Trigger.** `statite token job > FILE` or `statite session list --json > FILE`, on a full disk.

**Harm.** `token` panics, with status 101. `session list`, `status` and `session create` exit with 0 and leave an empty file, so a script carries on without the list or the new id.

**Cause.** By reading: `token` uses `println!`, and the hook in `cli/src/main.rs` excuses only a broken pipe. `output::print` takes every error for a closed pipe, and `OperatorArgs::print` drops its result.

**Runs.** Both forms failed in 4 of 4 runs. The control, with room on the disk, always passed.

Found by the tester of operators' tools, disks and signals.

## Fix
`output` remembers any error but a closed pipe. The command runs to its end, says that its output was lost, and exits with 2. A `println!` that fails says so and exits with 2 at once.

## Cost
After that message, status 2 does not mean that nothing was changed.

## Test
`audit/cases/run H1186`.
