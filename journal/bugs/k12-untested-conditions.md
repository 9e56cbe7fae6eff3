Fixed. **K12: safety conditions that no test would miss.** Nine that were found while looking for more still have no test, and are listed below.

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
| 9 | Are left |

`propose_crew` also has a debug assertion of `can_change_crew` now, for all of its callers.

Left, with the reasons, which are argued and not tested:

- `log_confirmation`, `end_other_histories` and `log_findings` without their wait for an earlier lease. No story gets there. A seed that does will fail the assertion.
- Confirming a log that a station shows to be closed. Turns, upgrades and resumption are each refused by themselves.
- Treating unread marks as agreeing. The grants wait for the same records.
- Noting the position at which a session starts, taking a first mark from a client's message, and not syncing a first mark for its own sake.
  Nothing is shown until the station is relied on, which is synced.
- Choosing a generation without regard to those that hosts remember. That matters only if every station has forgotten one.
  One story was tried, in which a host of the later crew returns. With or without the fault, the old crew stops and waits for the later one's other hosts.

## raft-rs 0.7.0
**557** can happen here, since messages are reordered and take several routes. A late rejection makes the leader probe from before what the follower has acknowledged.
The follower's answer moves the probe on but does not unpause it, so it gets nothing new until the next heartbeat. Nothing wrong is committed.
`Consensus::step` now drops such a rejection. `a_rejection_that_comes_late_does_not_hold_a_follower_up` fails without that.

**589** does no harm. The wrapper empties the buffer after every step, so it keeps no payload, and has room for at most the largest single append.
`raft_buffers_no_more_than_one_append_however_far_the_disk_is_behind` keeps it so.

## Left alone
Every patch in `planted/` applies again, but CI does not check that. It would stop anyone who edits a line near one.
`for it in planted/*.patch; do git apply --check $it; done` does it in a moment, and belongs in `.ci/run` once the recovery code has settled.
