Fixed. **R92: after a power cut, a learner with entries that were never committed stayed out of the crew until an operator accepted a loss.**

## How it showed
Found by the simulator. In harsh seed 120242814 two learners had 14 entries more than any voter's disk. They declined every invitation of the recovered crew, and were the only hosts in range for the 20 s that were left.

## Cause
To join, a host must overwrite those entries, and it cannot tell whether they were acknowledged.

## Fix
A crew that the [stations](../stations.md) have granted holds all that was shown, so a host gives up to it whatever it does not know to be committed.
A crew that has set asks for its grants through a relay once a host has declined it, since such hosts may be the only ones in range.

`a_learner_with_entries_that_no_voter_had_synced_joins_the_recovered_crew` passes with the same faults. `a_crew_that_has_set_is_granted_through_the_host_that_would_not_join_it` has the seed's.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

It cannot be told. In one history the voters lose power before they have synced the entries. In the other they sync and acknowledge them, and are put back before the learner has heard of the commit. Every disk is the same.
To join in both would delete the last copy in the second, which was R7.

The host could set the entries aside, and join with a new log. The store keeps only entries from before a log's start, so that needs a new format. It has not been tried.

### Cost
The operator's `--accept-loss`, which a serving session takes too.

### Tests
These failed: `a_learner_with_entries_that_no_voter_had_synced_joins_the_recovered_crew`.

### Attacks
None, since there is no fix.
