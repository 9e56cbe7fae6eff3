Fixed. **R1: a session ran twice.** Hosts that it had left re-formed their former crew from one kept, one emptied and one old disk, and a client that had been away confirmed it.

## How it showed
Found by the independent review of `171906a`.

Both crews served, and over 800 turns had two values. `session show` presented the stale crew. A service that keeps a position rejected every effect of the real one. A closed session could come back in the same way.

## Cause
A recovery asked only its own crew's hosts, whose disks cannot tell a power cut from a crew that was left long ago.

## Fix
A recovered replica that finds no leader takes a census of the other hosts (`census.rs`), and follows any later crew that they name. A crew that re-forms all the same takes another, and serves nothing
and leaves the service alone until every host has answered and none knows of a commit that it lacks (`source/rivals.rs`, `lineage.rs`). The confirmation is logged in the crew, so that disks and tombstones
show which crews have served, and a stale one cannot block the real one's recovery. A tombstone that proves a crew stale declines its invitations. Commands go to the source that has committed more.

The first fix did without one silent host. That was [R20](r20-one-silent-host.md).

In a sky of more than 64 hosts, only those near the site now, and when the crew last was, are asked. So are the hosts that it would have moved to first ([R25](r25-real-crew-has-set.md)). Other hosts that the sky puts out of
reach are not asked, nor are revoked ones. A later crew on those alone is not seen, if every host in between has lost its tombstone. Only the choice of hosts is tested in a sky that large.

## Cost
**Availability.** After a lost majority, a session waits while any host that could hold it is silent, until that answers, is revoked, or an operator resumes with `--accept-loss`. The model shows that there is no
other safe choice: `a_later_crew_that_is_silent_cannot_be_told_from_hosts_that_are_just_down`. A recovery takes up to two more round trips, and connections to the hosts asked.
The crew gains two fields, on the wire and on disk, and there are two new messages.

## Tests
`stories/former_crews.rs`, whose ten stories all failed with the fixes of R1, R7, R11 and R21 switched off together. In the model, `a_recovery_must_hear_from_the_hosts_outside_its_crew` finds two serving crews in seven steps under the old rule, and under one that takes silence for consent.
`audit/cases/recovery/former_crew_forks_a_session.py` failed with "both serve the session" and "no effect was applied", and both cases now pass.

## Attacks
Three holes were found. A former crew served once the real one had set ([R25](r25-real-crew-has-set.md)). Recoveries waited for ever for hosts of another shell ([R23](r23-recovery-waits-for-another-shell.md)).
And a former crew of a closed session was never deleted ([R21](r21-former-crew-holds-its-hosts.md)). All three are fixed, and those fixes have not been attacked in turn.

With real processes, three sessions in moving skies of 6 and of 16 hosts reopened within 0.7 s of each of five power cuts, and so did one whose other cell stayed down. These runs came before R25's fix.
If every disk of the later crew and of the hosts in between is missing, a former crew is still confirmed, and goes on serving when they return. That is [R26](r26-former-crew-confirmed-without-the-later-disks.md). It deletes nothing of theirs:
`a_former_crew_that_has_been_confirmed_leaves_the_later_ones_disks_alone`. The model's tests still find R1 under the old rule.

In one of 22,000 fresh ordinary seeds, 980606 at the time, a recovery waited for an operator without need. After one old disk and several power cuts, a host had begun a recovery of a longer log that nobody joined,
and the whole of that log then counts as committed. That errs on the side of refusing, and is left as it is.
