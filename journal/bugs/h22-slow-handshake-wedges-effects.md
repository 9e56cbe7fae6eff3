Fixed. **H22: a TLS handshake of 0.4 s blocked every effect.**

## How it showed
Found by a tester of the clients and connectors.

A service with OpenSSL's defaults took 400 ms over each handshake. In 20 s it saw 36 handshakes and no request.

## Cause
A connection that is ready only after the lease has ended is kept for the next attempt, as [H13](h13-slow-name-lookup.md)'s file says. The HTTP library was then asked whether it is still open.
That looks at the socket beneath TLS, and took the service's session tickets for garbage. So the connection was dropped, and the next was late again.

## Fix
The kept connection is read through TLS for a millisecond. It is used if that brings neither data nor its end.

## Cost
A millisecond or so, in an attempt that follows a late connection.

## Tests
`handshake_of_400_ms` in `audit/cases/effects/slow_handshake_wedges_effects.py`, which failed without the fix.

## Attacks
By someone else, on real hosts. Every effect was answered once and in order with handshakes of 0.5 s and 1.8 s and a connection for each call, with TLS 1.2, and with a service that hangs up after 0.3 s of silence.
A handshake of 2.5 s is never completed, since 2 s are allowed for connecting. That is [H34](h34-handshake-outlasts-its-timeout.md).
