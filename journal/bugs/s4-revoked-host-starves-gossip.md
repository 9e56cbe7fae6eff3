Fixed. **S4: a revoked host kept its own revocation from a host that had been down.** It claimed a newer version again and again, and never sent it.

## How it showed

Found by the independent review of `171906a`.

`a_revoked_host_cannot_keep_its_revocation_from_a_host_that_was_down` makes the revoked host the first to answer.

## Cause

A host asked one peer at a time, the lowest first, and waited 3 s for it. Any peer could also fill the queue of offers, so that others' were dropped.

## Fix

Each peer is asked by itself. Those with the same stamp are asked 100 ms apart, so that one copy of the file usually does. Each has at most one offer in the queue, and its latest is never dropped. A claim holds a host for a bounded time, which repeating it does not extend.

## Cost

A change that takes over 100 ms to arrive and check is fetched from more than one peer. A host that lies can pause another's clients for 0.4 s, once a minute or once for each new version. In one run a client waited 0.45 s, and was not refused.

## Tests

That test printed "host 3 trusted host 0 for 30 s, though the command was repeated" without the fix, and passes with it. `one_host_that_keeps_claiming_a_revocation_does_not_stop_the_others_serving` guards the other side.

## Attacks

Its tests were run again on a busy machine. The bounds on one peer's hold were read for a way to renew them, by reconnecting, by other cells or by replaying old versions, and none was found.
One peer could shut a host out with the help of an earlier one that had been revoked; S2 has that and its fix.
