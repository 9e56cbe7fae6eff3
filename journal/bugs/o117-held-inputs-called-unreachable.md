Fixed. **O117: a client whose inputs were held back for over 1.8 s was refused as `unreachable`, by a source that it heard all the time.**

## How it showed
Found by a tester of the clients.

An app held its inputs for 5 s, as JavaScript with a top-level `await` does. Its client was told of congestion, and then refused.

## Cause
The client took congestion for an outage unless outputs were arriving, or its own unconfirmed outputs could be the cause. That is right for a source that cannot keep up.

## Fix
A source that cannot keep up reports congestion only with over 1 MiB of a client's inputs. So a client that has no more than that waiting, and lacks no output, knows that they are held on purpose.

## Cost
Such a client is told only of congestion for as long as the hold lasts. One with over 1 MiB waiting is still refused meanwhile.

## Tests
`audit/cases/held_inputs_are_called_unreachable.py` is the tester's, and failed without the fix. The story `inputs_wait_unacknowledged_while_the_app_holds_them` now demands that there is no refusal.

## Attacks
None yet.
