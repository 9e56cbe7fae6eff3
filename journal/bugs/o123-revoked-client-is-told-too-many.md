Fixed. **O123: after an accepted loss, a revoked client was told that inputs were saved which the log no longer had.** So was one that had expired.

## How it showed
Found by a tester of an earlier fix. All disks were put back, a loss was accepted, and a client that was away was revoked. It was refused as `barred` with a `saved_through` of 11, and the log had one of its inputs. Unrevoked, it is rightly told `lost`.
The form with an expired client was found by reading.

## Cause
Any host may refuse a revoked client, without the session's log. `refuse_revoked` repeated the count that the client itself said was acknowledged.
A client that had expired or fallen behind was given the log's count, and raised it to its own, since those reasons admit no loss.

## Fix
- A source that is serving gives a revoked client the log's count. Any other host waits until the client has gone 600 ms without service, and then gives 0, which the terminal's page defines as unknown.
- After a recovery, a client that has expired or fallen behind, and has more acknowledged than the log holds, is told `lost`.

## Cost
A revoked client that reaches no source hears of it up to 600 ms later, and is not told how far its inputs are saved. No format changes.

## Tests
In `audit/cases/configuration/revoked_client_is_told_too_many.py`, `after_an_accepted_loss` is the finder's. It and `a_host_that_does_not_serve_the_session_names_no_inputs` failed without the fix,
as did `a_client_that_expires_before_it_hears_of_a_loss_is_told_of_the_loss`. `the_source_names_the_inputs_that_are_saved` shows that an ordinary revocation still gives the count.

## Attacks
Its author read every other place that makes a refusal, and found the expired client. Temporary refusals still repeat the client's own count until a source has compared it with the log.
A tester ran its three cases again, and had a revoked client come back just after every host had restarted. It was told `barred`, with a count of 0, after 0.64 s. Nothing was found.
