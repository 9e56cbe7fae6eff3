*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **O453: many hosts that share too little processor time never finish connecting to each other.** Nothing is lost, but they stay out of touch and refuse operators.

## How it showed
The cases in `audit/cases/large_clusters.py` start 72 hosts. With 25 of them side by side on a machine whose load was over 1,000, each got 0.4 cores, and about half waited 90 s in vain for their hosts to answer. They pass with a core each.
Runs of `benches/constellation` with a debug build stalled on that machine too.

## Cause
Probably this, which has not been confirmed: a dial is repeated every 150 ms and given up after 600 ms. A host with 5 ms of processor time a second spends it on handshakes that have been given up.
Backing off the search for other peers did not cure it.

## Next step
Back off the repeats within a dial in `net/src/endpoint/lifecycle.rs`, for neighbours only, since failover depends on them for crews.
