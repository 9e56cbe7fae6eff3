Fixed. **S7: one stranger held all of a host's handshakes.** With 4 Mbit/s it kept a session from the hosts that were rising.

## How it showed

Found by the independent review of `171906a`.

`audit/cases/network/stranger_blocks_handshakes.py` keeps 256 handshakes open from one address, and answers Retries.

## Cause

A port had 256 places for everybody, and ignored a caller when they were taken.

## Fix

A caller that has answered a Retry takes a place from the address that has most. A handshake of that address that is over a second old gives way to anybody.
The address with the fewest in progress is admitted first. An IPv6 network of 64 bits counts as one address.

A stranger who shares an honest caller's address still competes with it, and each attempt then gets in by chance.

## Cost

A full port now answers a caller with a Retry, where it was silent.

## Tests

`one_address_that_holds_every_handshake_gives_way_to_another` printed "it never happened" without the fix. In the first case, at 4.8 Mbit/s, the client now has no refusal and waits 0.1 s at most.

## Attacks

A stranger with 300 addresses did no harm, nor did one at the client's or the hosts' own address at the first rate. At the client's address and three times that rate, it stranded the session again: it replaced each handshake within a second,
and a caller at the same address was always turned away. Such a caller now takes the place of one chosen at random, among those that wait or else those that are 300 ms old.
The case `from_the_clients_address` was refused as `unreachable` without that, and passes with it. This was then only read, and nothing was found.
