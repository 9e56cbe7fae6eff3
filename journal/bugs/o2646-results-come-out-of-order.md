Fixed. **O2646: one service's results do not come in the order of its calls.**

Found by a model that tested the release `58693543` as a user would, on real processes. A queued call whose deadline passed was reported before the answer to an earlier one.

- **Cause.** Every logged outcome was queued for the app at once.
- **Fix.** `Calls::due` holds a result until all earlier calls to its service have theirs. The call still ends at its deadline, and is never sent after it. [The decision](../true-results.md) has the options.
- **Cost.** The app hears of that only after the earlier calls have ended. Behind a call without a deadline, to a server that is down, that has no bound.
- **Tests.** `audit/cases/run O2646`, and `a_call_that_ends_in_the_queue_has_its_result_after_the_earlier_ones_of_its_own_service`.
