Fixed. **O35: a client that was connected was ended as `expired`.**

## How it showed

Found by a tester of the clients and connectors.

In a full session, a client lost its place in half a second away, and then waited as `too_many_clients` until `client_expiry` was up. The case is `audit/cases/clients/waiting_client_expires.py`. A second route was found by reading.

## Cause

Only opening a channel logged a client's return. A client that waits for room gets none. And a new source opens one at its start, without a note, for a client whose last inputs it does not know to be committed,
even if the log has that client as away. It was then served until it expired.

## Fix

Each hello of a client that waits for room starts its time away again. A client whose channel was opened at the start is logged as having returned when it is first admitted.

## Cost

Two small notes a second for each client that waits for room.

## Tests

The case was ended as `expired` without the fix. `a_client_that_a_new_source_serves_is_not_left_in_the_log_as_away` shows the second route.

## Attacks

A tester kept one of 17 clients waiting for five times `client_expiry`, through moves and restarts of the source, of all hosts and of the terminal. None expired.
