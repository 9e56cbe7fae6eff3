Open. **R1980: a move can reset a chain of jobs, and no result that the app gets comes from a run that was told so.** The app takes a result that was made from blank state for one of the whole chain.

- **Trigger.** No fault. The chain is not kept, because one of its jobs has failed, the app was upgraded, or it is too long. The session then moves while a job is running.
- **Cause.** The old source finishes job N with its state, and that result is logged. The successor has run N too, as one that has lost its state, and drops its own result (`workers/worker.rs`). It then runs N+1 from what that run left, as one that has lost nothing.
- **Fix to try.** If a run that had lost its state is not the one whose result is logged, tell the next job as well.

Found in [clients' records](../clients-records.md#version-6-jobs-and-live-data), by a model that computed each chain again from its jobs' arguments.

    audit/cases/run R1980
