Fixed. **O2772: a rejected effect was called again after a later one, although both stations had recorded the rejection.**

- **How it showed.** Effect 1 got a 500, and effect 2 was applied. Every host restarted on a disk from before that. The session reopened with no operator, and the service applied effect 1 after effect 2.
- **Cause.** The next call waited for the fact `last_rejected`, which raises no mark, and a recovery compares only marks. The next mark came up to a second later.
- **Fix.** The next call waits for the fact and for a mark of the log that has the rejection. If an operator accepts the loss, `resume` names the rejection and needs `--accept-doubtful-effects`.
- **Cost.** One note for each rejection, sent together with the fact.
- **Tests.** `old_disks_repeat_a_rejected_effect`, and the story `a_log_without_a_rejection_that_a_call_has_followed_is_behind_the_stations`.

Found by a model that followed up the known leads. See [the decision](../what-outlasts-a-lost-log.md).
