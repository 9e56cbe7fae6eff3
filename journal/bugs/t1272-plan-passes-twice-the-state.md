Fixed. **T1272: `plan` passes hosts with exactly twice the state in memory, on which the session cannot start.**

- **Promise.** Q145, and the fix of K902.
- **Trigger.** `hosts.limits.memory_mib` is 512 for a state of 256 MiB, or 64 for 32. With 66 for 32 the run passes.
- **Harm.** `plan` exits with 0, and `run` with 2 after 30 s: "the host cannot spare 257 MiB of memory for the app".
- **Cause.** `sizing/demand.rs` admits by `load.state_bytes()`, which leaves out the rest of the memory of the app.
- **Runs.** It failed 3 of 3 times. Three runs with more memory passed.

Found by the tester of the operator's tools.

## Fix
`plan` adds 1 MiB to each state for the rest of the reference app's memory.

## Cost
None.

## Test
The case failed without the fix.

    audit/cases/run T1272
