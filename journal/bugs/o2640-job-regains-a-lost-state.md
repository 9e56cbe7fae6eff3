Fixed. **O2640: a job gets back a state that the app was told had been lost.**

Found by a model that tested the release `58693543` as a user would, on real processes. After a kill and a planned move, the jobs counted 7, 8, 1 (lost), 2, 11.

- **Cause.** The log did not say that a run had been told of a loss, so the next host warmed up with the whole old chain. Both checkers accepted any tail of a chain.
- **Fix.** Each result says at which job its state was restarted. The ledger begins the chain there, and a warm-up of that job is told of the loss again. The source logs a result only if it continues the state of the one before, and otherwise runs the job again. The checkers demand the same. [The decision](../true-results.md) has the options.
- **Cost.** One number in each result, at version 7. A session at version 6 still has the bug.
- **Tests.** `audit/cases/run O2640`, `a_lost_state_stays_lost_on_the_next_source`, and the simulator's `OneResultPerJob`.
