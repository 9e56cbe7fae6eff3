Fixed. **O105: the JavaScript client never connected if its round trip to the terminal was about a second.**

## How it showed
Found by a tester of the clients.

With a delay of 1 s the client was not served in 20 s. With 0.8 s it was.

## Cause
It gave up a connection that had been silent for 1.8 s since it was dialled, and the first message takes several round trips.

## Fix
Each connection that is given up before it is served doubles that wait for the next, up to 7.2 s. Any message puts it back. The client still reports `unreachable` after 1.8 s.

## Cost
After a long loss of its link, a client may take 7.2 s to leave a connection that will never be answered.

## Tests
`audit/cases/clients/js_client_on_a_long_round_trip.py` failed without the fix.

## Attacks
A tester's client was served with round trips of 1.5 and 2 s. After a fade of 9 s it took 6.3 s to return, which is within the cost above.
