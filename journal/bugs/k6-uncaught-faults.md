Open. **K6: faults in relaying, crossing, upgrading and restoring passed the protocol's and the simulator's tests.** Those five are caught, and so are most mutants of recovery, restoring, upgrading and the driver. Others are left.

## How it showed
Found by the independent review of `171906a`.

Of 21 faults that were made by hand, eight passed. Five of those were kept as patches.

## Cause
That code and the driver had never been mutated. Nothing had been fuzzed since `b879d62`, and envelopes, gossip, control
datagrams and saves had no target.

## Fix
The five have a test each, and are in `planted/`. That code [has been mutated](../mutation.md#the-survivors-that-could-break-a-promise), and 189 of the 430 mutants that were left have since been seen to fail a test. The missing targets exist, and [all have been run](../fuzzing.md#a-third-run).

**Still open:** four of the other 241 are harmless, and the rest have not been shown to be. The three targets for the protocol's messages had only a few thousand inputs in the latest run.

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

`audit/cases/run K6` is expected to fail while [the list](../mutation-survivors.txt) has mutants that are not known to be harmless, and passed when tried with only the four that are.
It reads that record and applies no mutant, so it is only as true as the list. Nothing shows that the fuzzing is brief.

## Attacks
A tester ran `mutants_are_left`, which failed as marked. It reads the list of survivors, and shows nothing about the code itself.
