Fixed. **O2241: an input that has run out of memory could fail although a collection made room for it, if its client is congested and another client is busy.** The client is told, the input is undone, and nothing is lost. The failure counts towards a suspension.

Seen in [two runs of clients' records](../clients-records.md#short-leases-own-packets-and-rewritten-code), of which the first was at `04c38e32`. The case fails at `1795fee3` too.

## Cause
This is [the cost of O1670's fix](o1670-busy-clients-displace-a-second-try.md#cost). Back pressure holds the input back as its collection ends, so another client's input runs and fills the memory again. It gets one more collection, and no third.
A timer in place of the second client did not bring it about.

## Fix
An input whose collection has been made passes back pressure, and its client's later inputs do not. It was let in once already, so the client's unconfirmed outputs grow by no more than they would have then.
Holding the other clients' inputs instead would let one slow client stop them all.

The first form of the fix also let that input past the hold of a close or an upgrade. A model that had not written it found that ([O2242](o2242-second-try-follows-a-close.md)).

## Test
`audit/cases/run O2241` and `only_one_input_of_a_held_client_passes`. Without the fix all five of the case's inputs fail.
