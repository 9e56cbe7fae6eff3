Fixed. **R1: a session ran twice.** Hosts that it had left re-formed their former crew from one kept, one emptied and one old disk, and a client that had been away confirmed it.

## How it showed
Both crews served, and over 800 turns had two values. `session show` presented the stale crew. A service that keeps a position rejected every effect of the real one. A closed session could come back in the same way.

## Cause
A recovery asked only its own crew's hosts, whose disks cannot tell a power cut from a crew that was left long ago.

## Fix
A recovered replica that finds no leader takes a census of the other hosts (`census.rs`), and follows any later crew that they name. A crew that re-forms all the same takes another, and serves nothing
and leaves the service alone until every host has answered and none knows of a commit that it lacks (`source/rivals.rs`, `lineage.rs`). The confirmation is logged in the crew, so that disks and tombstones
show which crews have served, and a stale one cannot block the real one's recovery. A tombstone that proves a crew stale declines its invitations. Commands go to the source that has committed more.

The first fix did without one silent host. That was [R20](r20-one-silent-host.md).

In a sky of more than 64 hosts, only those near the site now, and when the crew last was, are asked. Hosts that are revoked, or that the sky puts out of reach, are never asked. A later crew on those alone is not seen,
if every host in between has lost its tombstone. Only the choice of hosts is tested in a sky that large.

## Cost
**Availability.** After a lost majority, a session waits while any host that could hold it is silent, until that answers, is revoked, or an operator resumes with `--accept-loss`. The model shows that there is no
other safe choice: `a_later_crew_that_is_silent_cannot_be_told_from_hosts_that_are_just_down`. A recovery takes up to two more round trips, and connections to the hosts asked.
The crew gains two fields, on the wire and on disk, and there are two new messages.

## Tests
`stories/former_crews.rs`, whose ten stories all failed with the fixes of R1, R7, R11 and R21 switched off together. In the model, `a_recovery_must_hear_from_the_hosts_outside_its_crew` finds two serving crews in seven steps under the old rule, and under one that takes silence for consent.
`audit/cases/former_crew_forks_a_session.py` failed with "both serve the session" and "no effect was applied", and both cases now pass.

## Attacks
None yet.
