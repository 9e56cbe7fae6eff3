Fixed. **R83: a host with the tombstone of a history that an operator had given up told the clients of the crew that carried on that the session was `closed`.** They gave up for good, while the session went on.

## How it showed
Found with [R82](r82-given-up-close-deletes-the-crew.md), by a tester of the fix of [R73](r73-voter-returns-with-more.md). It is older than that fix.

After the same steps as there, the hosts with the tombstones came back in a power cut, and the crew's own disks were sound. Its client was ended as `closed`, and the session recovered without it.
In another run a client was ended so on its return to a session that was `serving`.

## Cause
A host answers a hello from its tombstone, in a term above the client's own. A hello does not say which history the client knows, and nothing tells a host outside the crew that its tombstone has been given up.

## First fix
- **A tombstone answers only a client whose term its crew knows** (`Crew::knows_term`). Each recovery draws a term of its own, so a client of the crew that carried on has one that the tombstone has never heard of. That holds while the crew is down, too.
  A source whose term has jumped logs its crew again, so that its own tombstones know that term.
- **A crew with a waiver asks every host of its census each 5 s**, and has any that shows a close which it has given up replace the tombstone with a former member's (`node/tombstone_repair.rs`). It used to stop at a host's first answer, but an old disk can return later.
- **A client asks the other hosts first** (`client/end_reports.rs`). It believes that a session has ended, on the word of a host which is not serving it, only after a second of such answers.
  No host may have answered in the last second as a member of another crew, or with a refusal that can reopen. Terminals are such clients.

The first version of that wait was only for tombstones. But a closed log that still owes outputs is recovered after a power cut, and its source said `closed` too, or `lost` to a client of the crew that carried on.
The second made a waiting client complain of no service, which moved a closed session and so deleted it early (`a_recovered_session_does_not_close_by_itself_until_its_log_is_confirmed`).
The third stopped every complaint, and a crew without a base says `lost` only to a client that complains (`every_base_is_corrupt:on_every_host`).

**What that left** was a new client, or one that has been away since before the backups. While the crew is down or out of reach, that has no fix. In one history the session is closed, and its other hosts are down.
In the other they were put back and resumed first, and this host was down meanwhile. The host and the client have seen the same. To say nothing in both is to tell the clients of every closed session to keep trying for as long as any host of the cluster is down or out of reach, which in orbit is always.

## Cost
A session that has a waiver sends a census to up to 64 hosts every 5 s. No type changes: the replacement is a `Tombstone` message without an ending.
The replaced tombstone's last outputs and rejections go, as does all else of a history that has been given up.

A client that was last served by a history which a closed session's crew never heard of, or between two jumps of its term, now hears `unreachable` from its tombstones, and not `closed`.

A client that the present source has not served hears `closed`, `discarded` or `lost` a second later, and may hear `unreachable` first. It hears none of them while a host in range is a member of another crew, or is recovering one. A tombstone does not say which crew was its own, so any member counts ([R95](r95-cut-off-member-hides-a-close.md)).
One that waits to believe `lost` complains meanwhile, which can cause a handover.

## Tests
`outside_the_crew` in `audit/cases/closing/tombstone_of_a_lost_history.py` failed with "its client is ended as closed". Its control has no close.
`a_close_that_has_been_given_up_does_not_end_a_client_of_the_crew_that_carried_on` and `nor_a_new_one_once_that_crew_has_reached_the_host_however_often_its_disk_comes_back` fail without the fix.
`a_close_of_the_crew_that_carried_on_ends_its_client_although_its_term_has_jumped` shows that a true close is still reported, and fails if the jump is not logged.
`nor_one_that_asks_a_serving_crew_and_the_tombstones_at_once`, `nor_one_that_has_waited_through_a_power_cut_and_hears_the_tombstones_first` and `nor_does_a_closed_log_that_is_recovered_beside_the_crew_that_carried_on` were told `closed` without the wait.
So was a new client of real hosts whose crew was paused for its first half second, and with the wait it was served. That run depends on the machine's speed, and is not kept as a case.
These still failed: `nor_a_new_one_before_then`.

## Attacks
Its author ran fresh simulator seeds, plain and harsh.
A tester closed sessions after plain power cuts, after an accepted loss with restarts under a moving sky, and by force after a rollback past three recoveries. Every client was told, also one that had been away since before the recoveries. The changes to existing tests only remove marks of expected failure.
Another replaced tombstones that named a restored copy as the owner. The resumed original and the copy both served, and with the original's hosts frozen a further restore of the closed copy needed no flag. The build before this fix does the same ([O122](o122-restore-beside-a-resumed-original.md)).
A tester of the wait closed a session plainly. A new client, and one that had been away, were told `closed` after 1.1 s: with no fault, with a follower frozen or restarted, and with 30% of the packets between hosts lost.
Beside a follower that was cut off from its crew they were told only `unreachable`, after 1.8 s ([R95](r95-cut-off-member-hides-a-close.md)). No client was told nothing for 2 s.

## With stations
A close can no longer be given up: [stations](../endings-at-stations.md) record it, and no crew carries on after it. So a tombstone is right, and the client's wait is deleted.

The stories and the case above resumed a closed session. `no_operator_can_resume_the_backups_of_a_closed_session`, the two stories after it, and `of_a_close` in `audit/cases/closing/tombstone_of_a_lost_history.py` demand the refusal instead.

## Without stations
The command [refuses while silent hosts could hide this](../silence-without-stations.md). The case is `site_without_stations:a_closed_session_is_not_resumed_while_its_last_tombstone_is_silent`.
