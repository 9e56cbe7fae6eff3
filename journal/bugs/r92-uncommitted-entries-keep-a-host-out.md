Open. **R92: after a power cut, a learner that holds entries which were never committed stays out of the crew until an operator accepts a loss.** The session is refused while only such hosts are in range. Nothing is lost.
The fix of [R7](r7-learner-released-by-a-recovery.md) brought this in, and lists it as a cost.

## How it showed
Found by the simulator. In harsh seed 120242814 two learners had 14 entries more than any voter's disk. They declined every invitation of the recovered crew, and were the only hosts in range for the 20 s that were left.

## Cause
To join, a host must overwrite those entries, and it cannot tell whether they were acknowledged.

## Fix
It cannot be told. In one history the voters lose power before they have synced the entries. In the other they sync and acknowledge them, and are put back before the learner has heard of the commit. Every disk is the same.
To join in both would delete the last copy in the second, which was R7.

The host could set the entries aside, and join with a new log. The store keeps only entries from before a log's start, so that needs a new format. It has not been tried.

## Cost
The operator's `--accept-loss`, which a serving session takes too.

## Tests
Expected to fail: `a_learner_with_entries_that_no_voter_had_synced_joins_the_recovered_crew`.

## Attacks
None, since there is no fix.
