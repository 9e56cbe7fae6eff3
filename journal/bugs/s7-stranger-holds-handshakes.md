Fixed. **S7: one stranger held all of a host's handshakes.** With 4 Mbit/s it kept a session from the hosts that were rising.

## How it showed

`audit/cases/stranger_blocks_handshakes.py` keeps 256 handshakes open from one address, and answers Retries.

## Cause

A port had 256 places for everybody, and ignored a caller when they were taken.

## Fix

A caller that has answered a Retry takes a place from the address that has most, unless that is its own. A handshake of that address that is over a second old gives way to anybody.
The address with the fewest in progress is admitted first. An IPv6 network of 64 bits counts as one address.

A stranger who shares an honest caller's address, or has hundreds, still competes with it for places.

## Cost

A full port now answers a caller with a Retry, where it was silent.

## Tests

`one_address_that_holds_every_handshake_gives_way_to_another` printed "it never happened" without the fix. In the first case, at 4.8 Mbit/s, the client now has no refusal and waits 0.1 s at most.

## Attacks

None yet.
