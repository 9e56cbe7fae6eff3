Fixed. **R1243: once a stopped crew has moved on, mounting the newest disks again no longer reopens its session.**

**Promise.** Q15 and Q23: a refused session whose data survives reopens with every acknowledged input. protocol.md says that it waits for "the newer disks", and sessions.md and `session show` say "start its hosts on their newest disks".

**Trigger.** Two of a crew's hosts start on old disks, and the stations rightly stop the session. The stopped crew moves to other hosts, which a moving sky makes it do within minutes. The test uses a drain. The two hosts are then started on their newest disks.

**Harm.** The session stays `unconfirmed`, or `disputed` if a client was connected, even after a restart of every host. Two running hosts hold every input, and the stopped crew has run no turn.
`show` goes on advising the newest disks. `resume` says "All that it did since is lost", and offers only `--accept-loss`. Nothing is deleted meanwhile. Saving, closing by force and restoring should keep the inputs, but was not tried.
KNOWN.md's C13 is the same wait with only one newer disk. Here they are a majority of the last crew that served, and they do reopen it if it has not moved.

**Cause.** Inferred from the hosts' logs. The returning hosts follow the unconfirmed crew, since it is the newer, and stay `recovered`. That crew re-forms only from its present voters, whose logs are the short one.

**Runs.** 10 of 10, and once in a random run under a moving sky, with no drain. The control leaves the move out, and passed 10 of 10.

Found by the tester of records.

    audit/cases/run newest_disks_return_too_late

## Fix
A restarted host whose log outranks a running, unconfirmed crew also asks the voters of its own last crew. If most of those outrank it too, they recover their own crew, and count the stopped crew's hosts as empty disks.
That recovery is confirmed like any other, and the stations' grants shut the stopped crew out.

## Cost
None. One newer disk of three still reopens nothing, since it is no majority.

## Test
The case, and the story `the_newest_disks_reopen_a_session_whose_stopped_crew_has_moved_on`.
