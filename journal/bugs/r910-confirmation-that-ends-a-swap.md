Fixed. **R910: A confirmation that ends a joint crew is forgotten.**

Found by the tester of recovery and stations.

## How it showed
One entry both confirmed a recovery and ended a swap of voters. Power failed again at once, and the source lost its disk. The session waited for an operator, with a false report of loss.

## Cause
Followers store the end of a joint crew only once they know it to be committed. Their metadata said "not confirmed", so the next recovery ranked below the mark.

## Fix
No confirmation is logged while the crew is joint. A recovery therefore waits for the swap to end.

## Test
`audit/cases/run confirmation_that_ends_a_swap`.
