Fixed. **H13: a name lookup of 0.4 s blocked every effect.**

## How it showed
Found by the independent review of `171906a`.

The service was named by a DNS name that took 0.4 s to look up. It was up, and got none of five effects.

## Cause
The HTTP client looks the name up before every request, even on an open connection. That came out of the lease of 0.35 s, so the request was never allowed to leave.

## Fix
A session remembers the addresses for 10 s, so the attempt after a slow lookup has its whole lease. The lookup is no longer cut off after 5 s either: an answer that is too late for one call serves the next.

Looking up only when a connection is needed would be neater, but the HTTP library does not let a connector supply addresses.

## Cost
A service that moves to another address is found there up to 10 s later.

## Tests
- `a_name_that_takes_longer_than_a_lease_to_look_up_blocks_no_effect`. Without the fix, ten calls of ten failed.
- The first case, `slow_resolver_wedges_effects`, run again: 5 of 5 effects.

## Attacks
The first case was run again, and the bug did not show. A slow connection or handshake, which is the same mistake, was already kept for the next attempt. Nothing else was tried.
