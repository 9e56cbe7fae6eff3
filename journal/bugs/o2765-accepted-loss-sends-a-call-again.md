Fixed. **O2765: after `--accept-loss` a named service got an order twice, and nothing warned of it.**

- **How it showed.** A timer sent an order, the disks went back to before it, and the timer fired again.
- **Cause.** Stations kept no count of calls, so only those that the recovered log had open became unknown.
- **Fix.** A call leaves only once the stations have its number. After an accepted loss, every call up to the highest of those is unknown and is not sent. `resume` says so.
- **Cost.** A station writes a session's whole record for a call, as it does for an effect. After a loss of N calls the app's next N are unknown, even if they are new.
- **Tests.** `accepted_loss_sends_a_call_again`, which no longer lets a warning pass, and the story `no_call_is_sent_under_a_number_that_a_lost_history_has_used`.

Found by a model that followed up the known leads. See [the decision](../what-outlasts-a-lost-log.md).
