Fixed. **K12: safety conditions that no test would miss.**

## How it showed
An independent review of `bf8c219` planted two faults, and both passed every test of the protocol and the simulator. H11's only case was advisory.

| Fault, in `planted/` | The test that now fails |
|---|---|
| `crossing-ignores-lease-wait` | `a_winner_does_not_swap_a_voter_at_a_fence_while_an_earlier_lease_may_run` |
| `upgrade-while-unconfirmed` | `an_upgrade_waits_until_a_recovered_log_is_confirmed` |
| `hashes-sent-once` ([H11](h11-lost-hashes.md)) | `page_hashes_that_are_lost_with_a_connection_are_sent_again` |

## Looking for more
94 faults were planted in the station, in the source's dealings with stations, in confirmation and the life cycle, and in the callers of `can_change_crew`.
Each was guarded by an environment variable, so one build served for all. 68 passed the unit tests and the stories on stations, endings, owners and rollbacks.
That overstates the gap: the machine was too busy to give all 68 the other stories, and none was given the simulator.

The worst was `confirm-without-grants`, in which a recovery asks for its grants and serves without them. Others let the sync of one write count for the next,
a late note lower a mark, a grant lower the generation, and an effect be called before a station had the rejection ahead of it.
The guess was that stories would hold such rules. They do not, since a station in a story answers in order and syncs everything at once. So most of the new tests are unit tests.

| Of the 68 | |
|---|---|
| 54 | Fail a new test |
| 5 | Fail one of the other stories |
| 9 | Got tests later, or their code has gone |

`propose_crew` also asserts `can_change_crew`, for all of its callers and in release builds too.

The tests for the last nine are in `source/stations/tests/confirming.rs`, unless the table says otherwise.

| Fault | Test |
|---|---|
| `log_confirmation` without its wait for an earlier lease, or of a log that a station shows to be closed | `a_confirmation_waits_for_an_earlier_lease_and_is_never_logged_after_a_close` |
| `end_other_histories` without that wait | `an_accepted_loss_waits_for_an_earlier_lease_and_for_the_confirmation` |
| `log_findings` without it | `a_host_that_is_ahead_is_logged_only_after_an_earlier_lease` |
| Treating unread marks as agreeing | `a_record_that_came_after_the_marks_were_compared_confirms_nothing` |
| Noting the position at which a session starts | `the_position_at_which_a_session_starts_is_not_noted` |
| Choosing a generation without regard to those that hosts remember | `a_recovery_goes_above_a_generation_that_only_a_host_remembers` |
| Not syncing a first mark | `every_mark_and_grant_is_synced_before_the_answer`, among the station's tests |
| Taking a first mark from a client's message | Stations no longer take any mark from those |

## raft-rs 0.7.0
**557** can happen here, since messages are reordered and take several routes. A late rejection makes the leader probe from before what the follower has acknowledged.
The follower's answer moves the probe on but does not unpause it, so it gets nothing new until the next heartbeat. Nothing wrong is committed.
`Consensus::step` now drops such a rejection. `a_rejection_that_comes_late_does_not_hold_a_follower_up` fails without that.

**589** does no harm. The wrapper empties the buffer after every step, so it keeps no payload, and has room for at most the largest single append.
`raft_buffers_no_more_than_one_append_however_far_the_disk_is_behind` keeps it so.

## The patches
`.ci/run planted` checks that every patch in `planted/` applies, and so does `fuzz/unchecked.patch`. It does not build them.
