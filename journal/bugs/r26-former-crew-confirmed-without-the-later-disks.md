Fixed. **R26: a former crew served, without acknowledged inputs, if every disk of the later one was put back too.**

## How it showed
Found by a tester of an earlier fix.

By an attack on [R1's fix](r1-former-crew-forks-a-session.md). All three hosts of the real crew ran with empty disks for a while, old disks brought a former crew back, and a client that had been away confirmed it.
The same can happen if the later crew is out of reach, and every host in between has lost its tombstone ([R25](r25-real-crew-has-set.md)).

## Cause
A host with an empty disk answered a census as one that never held the session. And the census was taken only before the confirmation, and what was older than a confirmation counted for nothing in later ones.

## Fix
The former crew's log lacks the marks of the [stations](../stations.md). The identities of disks are deleted. A host that returns with a later commit still stops a crew.

`a_former_crew_does_not_serve_while_every_disk_of_the_later_one_is_put_back` passes with the same faults.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

A host that knows of a commit which a confirmed crew lacks tells that crew's hosts (`node/contradictions.rs`). One log or one tombstone is enough. They give up their identities, and the recovery that follows is held by its census,
which names the host. So no new state was needed, the wait outlasts restarts, and `session resume --accept-loss` ends it. To keep the later history instead, stop the former crew's hosts and empty their disks.

Each log directory also has a random identity. Hosts pass those on (`host/disk_gossip.rs`), and a confirmed source logs them while its lease holds (`protocol/known_disks.rs`). Whatever followed the end of a log
followed the making of the disks that it names, so they can speak for it. If two that are asked are others, they may have been a later crew's majority, and the session waits for an operator.
One alone does not count, or every replaced disk would need an operator after a power cut. No clock is read. The record is in the ledger, so it goes wherever a crew moves before it is confirmed,
and a rollback takes it back with the log. A log that has [lost records](r56-emptied-log-passes-for-old.md) gets a new identity.

The first attempt counted a recovery's own first entry as a commit. A host whose damaged log had been passed over then held up a sound crew, as `one_unreadable_entry_that_was_never_committed_does_not_stall_a_recovery_for_ever` showed.

One case that is left has no fix. If the later crew's disks are put back to before they held the session, and the former crew's to before it left, every disk is byte for byte what a power cut at that time would have left.
That is [R19](r19-unseen-rollback.md), and refusing would mean an operator after every power cut.

### Cost
New messages between hosts and a new note in the log, so connections speak version 4, and all hosts must be upgraded together. Earlier logs, bases and saves are read, but earlier builds cannot read the new ones.
An earlier build's log names no disks, so its first recovery still goes by dates. A base has about 11 bytes more for each host, and each session logs an entry when a host gets a new disk.
Two hosts that a recovery asks make it wait for an operator if they got new disks, lost records or were first started since the crew last served, or had never been in touch until then. One holds it up for 10 s.
The dates allowed 5 s of grace for that, and identities allow none. A crew learns nothing while it waits, so disks that are replaced one by one count together if no recovery is confirmed in between, unless [one census has heard from the earlier ones](r81-second-bad-disk-during-the-wait.md).
A session that is serving stops if such a disk turns up.

### Tests
`a_former_crew_stops_when_the_later_ones_disks_return` failed with "the former crew goes on serving". `a_former_crew_that_one_returning_disk_has_stopped_waits_for_an_operator_even_after_a_power_cut` has one log, and one tombstone.
`a_former_crew_does_not_take_the_word_of_new_disks_that_the_session_was_never_there`, and both cases of `audit/cases/recovery/later_crew_has_new_disks.py`, failed too.
The model finds the bug in `a_disk_that_returns_must_stop_a_crew_that_was_confirmed_without_it`.
The stories in `new_disks.rs` have the identities. The cases `whose_slow_clocks_are_put_right_at_a_restart`, `of_hosts_that_the_former_crew_never_heard_of`, `that_have_lost_their_segments` and
`that_have_lost_all_but_their_marks` failed with "the former crew serves". The model has no new disks, and does not check that rule.
These failed: `a_former_crew_does_not_serve_while_every_disk_of_the_later_one_is_put_back`.

### Attacks
Fresh simulator seeds, plain and harsh, found no sound crew that was stopped.

Two earlier fixes dated each disk by its host's clock, and compared that with the crew's last service. Hosts that had lost the time with their disks passed for old ones (`whose_clocks_are_slow`), and two that were first started with
fast clocks made every later power cut wait for an operator (`audit/cases/disks/disk_first_used_by_a_wrong_clock.py`). Dating a mark again at each correction brought in [R45](r45-wrong-clocks-redate-old-disks.md), and missed a clock that
only a restart put right. Another tester deleted the later crew's segments and left their marks. Those are why identities have replaced the dates.

A tester of the identities found that [an earlier build's logs](r65-earlier-logs-go-by-dates.md) had lost protection, and that hosts which were [down](r67-hosts-that-were-down-count-as-new.md) or [out of reach](r66-hosts-out-of-reach-count-as-new.md) made a plain power cut need an operator.
These held: three power cuts of 40 hosts, one of them with an emptied disk, which cost 10 s; a power cut just after a cell was added; and an upgrade from `0a8102b`.
With four real hosts that had been told of 1,596 more, a session's first entries and each base grew by 18 KB, and it recovered in a second. How news spreads among 1,600 real hosts was not measured.
The earlier build, started on newer data, keeps loading and reports a divergence, but deletes nothing, and the session serves again with this one.
