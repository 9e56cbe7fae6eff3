Fixed. **S2763: an accepted loss let a headset in again that the API had revoked.**

- **Cause.** The revocation was only in the log.
- **Fix.** It is confirmed only once the stations have it, and a source bars every client that a station names. `resume` lists them.
- **Cost.** A revocation takes up to one tick longer. A record must fit a datagram, so it holds a session's 64 lowest such clients. If it is full, `resume` says that the others must be revoked again.
- **Tests.** `accepted_loss_lets_a_revoked_headset_in`, which no longer lets a warning pass, and the story `a_client_stays_barred_although_the_log_that_said_so_is_lost`.

Found by a model that followed up the known leads. See [the decision](../what-outlasts-a-lost-log.md).
