Fixed. **O117: a client whose inputs are held back for over 1.8 s is refused as `unreachable`, by a source that it hears all the time.** Nothing is lost, and service begins when the hold ends.

## How it showed
Found by a tester of the clients.

An app held its inputs for 5 s, as JavaScript with a top-level `await` does. Its client was told of congestion, and then refused.

## Cause
The client took congestion for an outage unless outputs were arriving, or its own unconfirmed outputs could be the cause. That is right for a source that cannot keep up.

## Fix
At first the client was made to wait in silence if it had too few inputs waiting to have congested its source, and lacked no output. But a source that runs no turns after a fault looks the same, and must be refused within 2 s.
`congestion_excuses_silence_only_to_a_client_that_leaves_much_unconfirmed` failed, so that was undone.

Now a source that is running turns says that the app holds the client's inputs, and the client then waits. It says so with a reserved number in `Emit::failed`, which earlier clients pass over. A new field or reason would have shut them out.

## Cost
If an app never ends its hold, its clients are told only of congestion.

## Tests
`for_five_seconds` in `audit/cases/clients/held_inputs_are_called_unreachable.py`.

## Attacks
None yet.
