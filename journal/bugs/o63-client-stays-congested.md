Fixed. **O63: the JavaScript client never reported the end of a congestion that ended while it had no terminal.** An app that pauses while congested stayed paused.

## How it showed
Found by a tester of the clients and connectors. The terminal was killed during a congestion, and started again after its end.

## Cause
A terminal reports only changes, and each connection starts without congestion. The client passed the messages on, and kept no state of its own.

## Fix
The client remembers what it has reported, and reports the end when a new connection opens. The protocol's page now states the rule.

## Cost
An app hears of an end and a new beginning if the congestion outlasts a connection.

## Tests
`after_losing_its_terminal` in `audit/cases/clients/js_client_stays_congested.py`, which failed without the fix.

## Attacks
Someone else read it, and found no way round it. Nothing was run.
