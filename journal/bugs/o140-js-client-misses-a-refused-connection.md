Fixed. **O140: under Node.js 20, the JavaScript client did not notice a refused connection.** A terminal that was down for 0.3 s cost 2.3 s, and one that was down for 0.5 s during a long reply got the client ended as `fell_behind`.

## How it showed
Found by a tester of the clients, who killed the terminal and started it again.

## Cause
Node.js 20 reports a failed connection with `error` and no `close`. The client listened only for `close`, and so waited for its own limit on opening.

## Fix
Either event makes it connect again.

## Cost
None.

## Tests
`audit/cases/run O140` is the finder's, and failed without the fix.

## Attacks
A tester killed the terminal four times for 0.7 s under load. The client connected again each time, and its 3,000 inputs were echoed once and in order.
Another killed the terminal eight times, for up to 0.5 s, under a backlog of 800 inputs of 50 kB. Each was acknowledged, and there were as many answers.
