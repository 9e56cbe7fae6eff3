Open. **R26: a former crew serves if every disk of the later one is put back too,** or is replaced by one that a slow clock has dated. It carries on without acknowledged inputs. It used to serve on the word of empty disks as well, and to go on when the later crew's disks returned.

## How it showed
Found by a tester of an earlier fix.

By an attack on [R1's fix](r1-former-crew-forks-a-session.md). All three hosts of the real crew ran with empty disks for a while, old disks brought a former crew back, and a client that had been away confirmed it.
The same can happen if the later crew is out of reach, and every host in between has lost its tombstone ([R25](r25-real-crew-has-set.md)).

## Cause
A host with an empty disk answered a census as one that never held the session. And the census was taken only before the confirmation, and what was older than a confirmation counted for nothing in later ones.

## Fix
A host that knows of a commit which a confirmed crew lacks tells that crew's hosts (`node/contradictions.rs`). One log or one tombstone is enough. They give up their identities, and the recovery that follows is held by its census,
which names the host. So no new state was needed, the wait outlasts restarts, and `session resume --accept-loss` ends it. To keep the later history instead, stop the former crew's hosts and empty their disks.

A host also says when its log directory was first used. If two that are asked are over 5 s newer than the crew's last service, they may have been a later crew's majority, and the session waits for an operator.
One alone does not count, or every replaced disk would need an operator after a power cut.

The first attempt counted a recovery's own first entry as a commit. A host whose damaged log had been passed over then held up a sound crew, as `one_unreadable_entry_that_was_never_committed_does_not_stall_a_recovery_for_ever` showed.

One case that is left has no fix. If the later crew's disks are put back to before they held the session, and the former crew's to before it left, every disk is byte for byte what a power cut at that time would have left.
That is [R19](r19-unseen-rollback.md), and refusing would mean an operator after every power cut.

## Cost
A new message between hosts, and a time in each directory's mark. Two hosts near the site that get new disks, or are started for the first time, while a session is without a majority make it wait for an operator. A session that is serving stops if such a disk turns up. After more than eight recoveries, a disk from before the second that the crew remembers stops nothing, since the oldest are merged.

## Tests
`a_former_crew_stops_when_the_later_ones_disks_return` failed with "the former crew goes on serving". `a_former_crew_that_one_returning_disk_has_stopped_waits_for_an_operator_even_after_a_power_cut` has one log, and one tombstone.
`a_former_crew_does_not_take_the_word_of_new_disks_that_the_session_was_never_there`, and both cases of `audit/cases/later_crew_has_new_disks.py`, failed too.
The model finds the bug in `a_disk_that_returns_must_stop_a_crew_that_was_confirmed_without_it`.
Expected to fail: `a_former_crew_does_not_serve_while_every_disk_of_the_later_one_is_put_back`, and the case `whose_slow_clocks_are_put_right_at_a_restart`.

## Attacks
Fresh simulator seeds, plain and harsh, found no sound crew that was stopped.

A disk's age came from its host's wall clock. Hosts that had lost the time with their disks passed for old ones, and the former crew served (`whose_clocks_are_slow`). Two that were first started with fast clocks made every
later power cut wait for an operator (`audit/cases/disk_first_used_by_a_wrong_clock.py`). Now the process that marks a directory dates the mark again whenever its clock is corrected (`host/first_use.rs`), and an answer carries its host's time,
so that the asker can allow for a slow one. A mark stays wrong if that process ends before any peer has corrected it.

A second tester showed that this still loses inputs. The later crew's hosts started on empty disks with clocks ten minutes slow, were stopped, and started again with right ones. The former crew then served, and with right clocks throughout it did not.
No fix has been tried. One would be a mark that counts as new until some process has dated it by a time that older disks' hosts agree on. Dating marks again also brought in [R45](r45-wrong-clocks-redate-old-disks.md).
