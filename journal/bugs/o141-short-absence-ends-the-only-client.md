Fixed. **O141: a terminal that paused for 2.5 s during a command's long reply got the session's only client ended as `fell_behind`.**

## How it showed
Found by a tester of the clients. The client got 13 of 1,600 outputs, and the rest were printed to nobody.

## Cause
A client counted as away after 2 s of silence, and turns wait only for clients that are not away. One that was connected and confirmed nothing got 10 s.

## Fix
A client for which turns are waiting, because it has over 16 MiB unconfirmed and no other keeps up, counts as away only after those same 10 s. One that is away for longer is still dropped if the app goes on sending, as [the protocol's page](../../docs/terminal-protocol.md) says.

## Cost
If such a client has really gone, turns and a close wait for it for up to 8 s more, unless another client connects.

## Tests
`audit/cases/run O141` is the finder's, and failed without the fix.

## Attacks
A tester froze the terminal for 4 s during a reply of 1,600 outputs, and killed the source meanwhile. The client got all of them. With the terminal killed for good, a close took 2.6 s.
Another froze the terminal for good during a long reply. A close that began 2.5 s later took 2 s. A second client that came at that time instead had its input acknowledged in 0.7 s.
