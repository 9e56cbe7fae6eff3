Fixed. **O115: a source that was connecting to the service at its fence sent the request afterwards.** A service that ignores terms applied an effect that the app had been told had failed, after a later one.

## How it showed
Found by a tester of the clients, at a planned handover with no fault. One TLS handshake took 0.2 s, and the old source's request began 150 ms after its successor had sent two.

## Cause
A request could leave until the end of the lease under which it was issued. A fence ends that lease early, and nothing told the thread that makes the calls.

## Fix
The host ends the call's lease before it sends the fence, and whenever it stops being the source for another reason.

A request that has already left cannot be called back. If the network delays it past a rejected repeat, it is for the service to refuse it, by its key or its term.

## Cost
None. The successor makes the call instead.

## Tests
`audit/cases/run O115`. Its planned handover fails without the fix, if the command takes less than a lease.

## Attacks
A tester's 1,800 effects among moves, failed inputs and killed hosts were applied in order, and none that the app was told had failed. That service used plain HTTP, so only the cases above, which passed, had a slow handshake.
