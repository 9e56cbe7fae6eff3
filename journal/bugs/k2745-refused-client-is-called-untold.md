Fixed. **K2745: the lab's report said that a refused client was told nothing.** The client was refused in time, and stayed refused until the fault ended. The report failed promise 10 with "nothing was served or refused for 2.9s".

Found by a model, on real processes at `58693543`, with a client whose packets are 1.3 s late.

- **Cause.** `served` in `check/src/service/abrupt_loss.rs` ended a refusal at any served input, although the client had not reopened. The record did not say when a client reopens.
- **Fix.** The record has a `reopened` event, and a refusal says whether one will follow. Until then, the wait between two late answers to that client is no silence.
  The refusal also ends when a later input or another client is served, since a client that is started again reports no reopening. A silence after a reopening now counts even if nothing was served, which is stricter.
- **Cost.** One event and one field in the raw record. A record without them is judged as before.
- **Left alone.** Promise 11 still ends a refusal at the first input that is served, so it can take a refusal for shorter than it was.

Tests: `a_client_that_stays_refused_is_not_called_untold`, `a_silence_counts_unless_the_client_is_known_to_be_still_refused`, and

    audit/cases/run K2745
