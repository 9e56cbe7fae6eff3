Open. **K6: faults in relaying, crossing, upgrading and restoring passed the protocol's and the simulator's tests.** Five are now caught. That code
has still never been mutated, and the fuzzing is out of date.

## How it showed
Found by the independent review of `171906a`.

Of 21 faults that were made by hand, eight passed. Five of those were kept as patches.

## Cause
`cargo xtask mutants` has never been run over that code or the driver. Nothing has been fuzzed since `b879d62`, and envelopes, gossip, control
datagrams and saves have no target.

## Fix
The five have a test each, and are in `planted/`. Left to do: mutate that code, recovery, the driver and the latest fixes, which should find the other
three again; run every fuzz target; and add the missing ones.

## Cost
None.

## Tests
With all five patches applied, these five failed and no other story or unit test of the protocol did. Without them they pass.

| Fault | Test |
|---|---|
| `copy-runs-before-it-owns` | `a_copy_runs_no_turn_until_it_has_been_made_the_owner` |
| `crossing-ignores-bases` | `the_third_voter_is_not_swapped_at_the_fence_while_it_has_one_of_only_two_bases` |
| `relay-checks-index-only` | `a_relay_is_never_filled_in_with_entries_of_another_term` |
| `tombstone-forgets-newer-crew` | `a_closed_sessions_tombstone_keeps_the_newest_crew_that_its_host_has_seen` |
| `upgrade-ignores-proposed-crew` | `nor_until_a_majority_of_a_crew_that_has_only_been_proposed_has_it` |

What is still open is work that has not been done, so no test can show it.

## Attacks
None yet.
