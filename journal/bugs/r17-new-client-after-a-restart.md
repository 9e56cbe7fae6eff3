Fixed. **R17: after a plain restart of two hosts, a session whose earlier clients had left refused new ones until an operator accepted a loss.**

## How it showed
Found by the independent review of `171906a`.

`audit/cases/clients/new_client_after_restart.py`.

## Cause
Only a client that remembers the session can confirm a recovered log.

## Fix
[Stations](../stations.md) note all that any client is shown, so a log that holds their marks needs no client.

`a_new_client_is_served_after_a_restart_although_the_earlier_ones_have_left` and the case pass with the same faults.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

No safe fix is known, and the refusal keeps the answer right. Take two histories. In one, two hosts restart. In the other, the third is cut off, a client comes back, has inputs acknowledged and leaves, and the two restart
from old disks. Every host, the service and the new client see the same in both, so serving in the first would lose inputs in the second. The model has this for three old disks,
`a_rollback_cannot_be_seen_while_the_client_that_saw_more_is_away`, and [six shortcuts](../confirming-a-recovery.md) with survivors.

A record outside the hosts, such as the terminal keeping the last hello of each client that has left, would not settle it. In the second history the client can come back through another terminal, or through none,
and the first terminal's record is then the same in both. Nor can a client's leaving be final, since it may return for an hour. Nor do the [identities of disks](r26-former-crew-confirmed-without-the-later-disks.md) help, since a copy has its original's.
[R51](r51-one-client-never-returns.md) has the other evidence that was considered. This was reasoned, and not built.

A session with two hosts gone for good now gets advice from `session show`.

### Cost
The wait.

### Tests
These failed: `a_new_client_is_served_after_a_restart_although_the_earlier_ones_have_left`, and the first case.

### Attacks
The two histories were gone through again, with a survivor that never restarted too. Nothing on any host tells them apart, and the first case still fails for its reason.
