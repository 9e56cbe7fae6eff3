Fixed. **R44: a session waited for ever under a source that had no state and could not read a committed entry.** A voter that had restarted held everything. Nothing was lost.

## How it showed
Found by the simulator, as `statite sim --harsh --seed 92001404` at `ff675d2`. It has not been shown on real hosts.

The source's log was damaged after its base, and the only other live voter still needed the damaged entry. The third voter restarted before either had caught up from it.

## Cause
Nothing could be committed, so the restarted host could not join again. Two voters were alive and had a leader, so no recovery began.
A source gave up its identity only over damaged entries that were not committed, since it can usually skip the others with a newer base (`source/mod.rs`).

## Fix
It also gives up if it has no base and no copy, a voter has restarted, and every live member answers and lacks those entries. The recovery then uses the restarted host's disk.

## Cost
None in a session that could have gone on. The source still waits for a silent learner, which may hold a state.

## Tests
`a_source_that_can_neither_send_nor_skip_a_committed_entry_gives_way_to_a_recovery` fails without the fix. The seed passes.

## Attacks
Only its author's, in fresh plain and harsh seeds.

Then by someone else, in 18 rounds on three real hosts with a slow link. One follower was frozen, the other's log was damaged after its base, in about half of the rounds across a restart, and the source restarted.
Each time the session served every note within 5 s. Whether any round reached the new rule was not established.
