# When a learner may replace a voter

A planned swap now waits until the learner's copy has caught up, where it used to wait only for the base. And a successor
whose base is not due for 4 s is not seeded while the source works off a backlog.

## The problem

Simulator seeds 7044513, 7090894, 7098431 and 7133179 failed at `2a20481`: 20 s after the last fault, some voter still had no copy that had reached the
log's end. None gave a wrong answer. All four were storms with leaps turned off, a heavy load and at least one slow host.

| Seed | What happened | Story |
|---|---|---|
| 7133179 | A hot voter was swapped for a learner that needed 2.6 cores to keep up. Such a copy never cuts a newer base. After a power cut the only other good bases were 550 and 650 entries old, on slow hosts, and nothing was served for 20 s | `a_hot_voter_is_not_given_up_for_a_learner_that_cannot_catch_up` |
| 7090894 | A voter that had been replaying for 8 s was swapped for a learner whose base had taken 9 s to come, and which had replayed nothing | `a_voter_that_is_behind_is_not_given_up_for_a_learner_that_has_only_an_old_base` |
| 7098431 | The same again and again, under a fast sky and a backlog of 30 s. Two swaps in 160 ms took both voters' seats from hosts in range | `a_crew_that_moves_on_to_slow_hosts_keeps_a_copy_that_can_take_over` |
| 7044513 | The successor's base was cut just as the source began on a backlog, and took 5 s to come. Its host then had the whole backlog to replay | `a_successor_with_time_to_spare_is_not_seeded_until_the_backlog_has_been_run` |

The common mistake was to treat a base as if it were a copy. A base is cut when its transfer begins, and a transfer is paced to its deadline, so it can be many
seconds old when it arrives.

## Options

The seeds from 7,000,000 to 7,199,999 hold 2,545 storms with leaps off and a load above 11% of a core.

| Rule | Of those, failed |
|---|---|
| Swap on the base | 4 |
| A hot voter goes only for a hot learner, and any other only for a learner that has caught up once | 1 (7044513) |
| That, and the successor's base waits for the backlog | 0 |

Waiting for a hot learner costs little, because a fence needs a hot successor anyway. A voter that is lost, or has no base, is replaced as soon as before.

Two things were considered and not tried. A copy that is not hot could cut bases too, but that slows the copy which is already behind. The successor's base could be hurried in
place of being postponed, but after an outage every session on the host would then want its base at once.

## A fifth seed

The next 600,000 seeds hold 7,435 more such storms. One of them, 7469738, failed both before and after these two changes. A slow host came back with a base of its own that was
2,500 entries old, and replayed for 20 s beside three hot copies. A leap is the usual remedy. Where leaps are turned off, such a copy now fetches a new base if replay would end more than 5 s after
that base was due (`a_host_whose_own_base_is_very_old_fetches_a_new_one`). With all three changes on `2a20481`, none of the 9,980 storms fails.

## A wrong guess

We expected a client that never resent its inputs, or some other state that could not be left. In all four runs every copy was replaying as fast as it could.
