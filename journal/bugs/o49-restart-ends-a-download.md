Fixed. **O49: a power cut deleted the outputs that a client was collecting from a closed session.** The client was told `discarded`, which was true. No disk had failed.

## How it showed
Noticed in the attacks on [O30](o30-closed-without-its-outputs.md), and shown by a tester of earlier fixes.

A headset's terminal stalled for 3 s, so the close went ahead without it. It came back and was downloading when all three hosts restarted. It ended with 300 of 1,401 outputs.
It got them all if only the source restarted, or each host in turn.

## Cause
A member notes the tombstone in its metadata as soon as the close is committed. A restarted host that found it there deleted the session at once (`RecoveredReplica::poll`), whatever it listed as undelivered.

## Fix
A closed session whose tombstone lists a client is recovered like any other, and then stays for as long as it would have. It is deleted if the recovery finds it lost, or finds a host that has deleted it.

The entry that ends an orderly close vouches for every later recovery, since no turn can follow it. So the recovered session waits for no client and no host outside its crew, and does not call the service,
which a restored copy may be using by then. A forced close vouches for nothing: if its entry was never committed, the session may have run on.

A host that holds a tombstone from the log keeps that one when it is sent a poorer one, so `close --force` does not lose the session's totals.

## Cost
After a power cut such a session waits for all three voters, and keeps its data on their disks meanwhile. It shows as `closed`, and `session close --force` deletes it.
It is then loaded once more, and stays for 10 s. No stored type has changed. A session that an earlier build closed still ends in `discarded`.

## Tests
`of_all_hosts` in `audit/cases/clients/restart_ends_a_download.py`, and the story `a_closed_session_keeps_its_outputs_through_power_cuts_however_late_a_host_returns`. Both fail without the fix.

## Attacks
The case's `by_force_while_a_host_stays_down`, and the stories `a_closed_session_that_cannot_be_recovered_is_deleted` and `discarding_a_closed_session_that_awaits_a_host_keeps_what_its_close_recorded`.

A tester found [O79](o79-restore-beside-a-closed-session-is-not-recorded.md), which this brought in, and the older [R73](r73-voter-returns-with-more.md). These held, on real hosts:
- A power cut of 20 s under a moving sky. A client that had been away got all its outputs, and the session was deleted.
- Old disks on two voters beside the one with the close, with and without a flipped bit in its log.
- Old disks on a crew that the session had left, while the closed session awaited a host.
- A forced close that was recovered beside its restored copy. It did not call the service. Its clients may be told `discarded`, which is what `--force` asks for.
