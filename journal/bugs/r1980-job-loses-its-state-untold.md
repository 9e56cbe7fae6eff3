Fixed. **R1980: a move can reset a chain of jobs, and no result that the app gets comes from a run that was told so.** The app takes a result that was made from blank state for one of the whole chain.

- **Trigger.** No fault. The chain is not kept, because one of its jobs has failed, the app was upgraded, or it is too long. The session then moves while a job is running.
- **Cause.** The old source finishes job N with its state, and that result is logged. The successor has run N too, as one that has lost its state, and drops its own result (`workers/worker.rs`). It then runs N+1 from what that run left, as one that has lost nothing.
- **Fix.** A worker keeps the state from such a run only if its own result is the first that the source has. Otherwise the next job is told again. Once it has kept that state it takes no result from another host, and if it stops being the source before that result is committed, it passes on none of the later ones.
- **Left alone.** A host that still has the whole state, or can make it again, may later use that. The chain then has more than the app was told, and never less. The simulator's oracle accepts any unbroken part of a chain, which is why it missed this.

Found in [clients' records](../clients-records.md#version-6-jobs-and-live-data), by a model that computed each chain again from its jobs' arguments.

    audit/cases/run R1980
