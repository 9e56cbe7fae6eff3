Open. **K2745: the lab's report says that a refused client was told nothing.** The client is refused in time, and stays refused until the fault ends. The report fails promise 10 with "nothing was served or refused for 2.9s".

- **Trigger.** A client whose packets are 1.3 s late.
- **Cause.** `served` in `check/src/service/abrupt_loss.rs` ends a refusal at any served input, although the client has not reopened.
- **Suggested fix.** End a refusal at `Reopened`.

Found by a model, on real processes at `58693543`.

    audit/cases/run K2745

That case shows it only in some runs. The unit test `a_client_that_stays_refused_is_not_called_untold` decides, and is expected to fail.
