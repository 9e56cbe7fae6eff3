Open. **T5: some seeds of the simulator miss the limits on service.** After at most one fault, with a standby in the sky, a client waits for over 2 s or
is refused. Six causes are fixed, and those under "Left" are not.

## How it showed
Found by the independent review of `171906a`.

docs/promises.md listed 13 seeds. Nine more came from 100,000 fresh ones: 930034207, 930047949, 930049849, 930055619, 930057189, 930059278, 930063192,
930088755 and 930089644. What a seed does changes with the protocol, and by `93cb9a9` only four of the 22 still failed. The other 18 were not traced at `171906a`, beyond the seven that
[repair.md](../repair.md) and that page explained.

Later sweeps found more, such as 4 in 8,000, which looked like a regression. It was chance: 60,000 seeds at `93cb9a9`, from 41000000 on, had six that miss a limit on time,
about the rate at `171906a`. The seeds below are as they ran at `93cb9a9`.

## Cause

| Seeds | Cause | Fix | Story |
|---|---|---|---|
| 32002672, 41026674 | A source that hears nobody went on sending heartbeats for up to 800 ms, since Raft looks for a majority only once in each timeout | It steps down after 400 ms | `a_source_that_hears_nobody_makes_way_in_time` |
| 32002544, 8302579 | In a joint crew, members that had granted the standby's pre-vote stood themselves before the far answer came, ignored it, and split the vote | They wait for 300 ms | `a_source_that_dies_as_it_fences_across_a_far_hop_is_replaced_in_time` |
| 32003134, 41017464 | A winner out of range waited 150 ms for a hot voter to report, which is less than one far round trip. It then began a change of crew, which bars a fence | It waits a round trip more | `a_winner_out_of_range_waits_for_a_far_voter_to_report_before_it_changes_the_crew` |
| 32002272, 41042217, 41053560, 930088755 | All four have a paced backlog after a far handover. The pacer took round trips through the site for its baseline, saw a queue in every later one, and ran the backlog slower than inputs came | It ignores those round trips | `a_backlog_is_soon_gone_after_a_far_handover` |
| 845, at `48697998` | A source that had set waited for the advised voter, which had restarted and was replaying, although a learner in range was hot | While clients wait, such a learner replaces a voter that is out of range | `a_source_that_has_set_gives_a_vote_to_the_only_hot_host_in_range` |
| 1320003312, after `662efd6b` | A late append from the dead source ended a member's pre-vote. It then granted its rival's, and they split the vote across a far hop | During a pre-vote, an overtaken message is dropped | `nor_does_it_end_a_pre_vote`, a unit test |
| 41006185 | The simulator did not know that a client which is away can lose its place in a full session | It knows | |

Left:

| Seeds | Cause |
|---|---|
| 41053539 | Only a learner is hot and in range. An election, a swap of voters and a fence take about ten hops. |
| 930089644 | The voter that is being removed wins, completes the change and steps down, so a second election is needed |
| 930049849 | A client joins while commits are slow in a change of crew, and the source is lost just as it is admitted |
| 34001283, 980606, 41052854 | After many faults a recovery is not confirmed within 20 s, and the simulator expects that it should be. Not traced further |
| 41039770 | After a disaster, a voter that is too slow never catches up with a log from the first turn |

With these fixes and [K4](k4-simulator-excuses.md)'s stricter checks, 3 of 16,000 fresh seeds failed at `19128ce`: 60000999, 60013998, and 60007948, which is a first failed
turn ([T7](t7-refused-without-cause.md)). None broke a safety promise. One of 3,000 harsh seeds failed, 60000046, on a false `recovering` (below). In seed 7700441 a client is away for 1.76 s, and its refusal falls due 45 ms after it is back.

Between `ff675d2` and the fix of R46, 5 of 20,000 more plain seeds failed, and 6 of 24,000 harsh ones. Two of the harsh ones were [R44](r44-source-stuck-on-a-committed-entry.md) and [R46](r46-gap-forgotten-after-a-rival-attempt.md). The rest are left:

| Seeds | What the simulator reports |
|---|---|
| 95002464, 97002968 | After several faults, a client has neither an acknowledgement nor a refusal within 2 s. Not traced |
| 95003899, 95004439 | A client is refused after a single fault. Not traced |
| Harsh 94001578 | A former crew goes back behind its service. That service keeps no position, and an operator had accepted the loss, so the check may be too strict |

Five seeds reported that a client was falsely told `recovering`, and now pass. In harsh 92001843 that was so: a host with an old log said it before a far host had had time to name the newer crew.
It now waits for every voter's answer, or 500 ms (`nor_while_a_host_has_had_no_time_to_answer`). In 93000860 and harsh 60000046, 92005447 and 96004168 it was true, since half of a joint crew had lost its majority.
The simulator had taken a host that had rejoined for the voter that it was, and now tells the two identities apart.

Just before the pre-vote was fixed, 41039770 was the only one of the 17 seeds left above that still failed. The others now draw other runs, so their causes may remain. 1320003312 was the one failure among 4,000 fresh seeds.
In 41039770 the slow voter has the whole log and a base, and the learner that should have replaced it is too slow as well. A second one has just joined when the time is up.

[A later sweep](../simulator-excuses.md#the-seeds) has more seeds, with their causes where those were traced.

## Fix
See the first table. Left to try: have a winner that is being removed hand over before it completes the change.
Giving a hot learner its vote against the advice does not help `a_source_whose_only_neighbour_in_range_is_a_learner_is_replaced_in_time`, where the hops alone take too long.

## Cost
A source now always steps down when both followers stall for 400 ms, where it used to survive up to 800. In a joint crew, a candidate that cannot win delays the election by 300 ms.
A learner that gets its vote against the advice may cost one more handover.
Around a far handover a backlog's rate is not adjusted for up to 6 s.

## Tests
The stories above each fail without their fix. `a_source_whose_only_neighbour_in_range_is_a_learner_is_replaced_in_time` passes since [timeouts were fitted](../fitting-timeouts.md). None depends on what a seed draws.
`audit/cases/run known_failing_seeds` runs the first 22 seeds, and decides nothing.

## Attacks
A tester took the first four fixes out, and their four stories failed. Under load the operator's tests failed no more often than before them. Real hosts whose syncs took 200 ms more kept their source.
For the fifth, a real successor was emptied, paused or restarted just before its source set, and in the last run the source then died. Every input was served once, with no refusal, but the tester did not show that a learner got its vote against the advice.

Harsh seed 420000535 misses the limit of 2 s after a loss, at `a70bb72` too. By reading, the simulator counts the kill of a host whose voter was already dead as a new loss. It was not traced further.

## At `58693543`
A model ran 8,000 seeds from 71300000000, and eight failed. None loses an input, and none has been traced. Later commits may draw other runs from them.

| Seeds | What the simulator reports |
|---|---|
| 71300006706 | **An effect is called again, with no fault** |
| 71300004220, 71300005418, 71300005718 | A session has not reopened 5 s after a power cut |
| 71300005902, 71300006152 | A client is neither served nor refused within 2 s |
| 71300006527, 71300006568 | A client is refused after a single fault |

    statite sim --seed 71300006706

Two have since been traced, with that build.

- **The effect that was called again had a fault behind it.** To make outputs pile up, the simulator's burst holds every packet from other hosts to the source for 300 ms. Timeouts are now shorter than that, so the followers elected another source, which could not reach the first, and called its last effect again under the same key.
  That is as promised. The check had not counted the held packets as a fault. It now allows a repeat only of effects that had been called by the time such a source could hear again.
- In 71300006568 the voter that is being removed wins, and a second election is needed, as in 930089644 above.

After [the changes to moves](../moves-at-the-limits.md), one of 3,000 seeds from 81000000 failed: in 81000683 a client is refused after a single fault.
