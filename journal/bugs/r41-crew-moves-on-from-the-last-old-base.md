Fixed. **R41: a recovered crew that moved on deleted the state that another host's later entries follow on from,** so no save could hold those acknowledged inputs.

## How it showed
Found by a tester of the fix of R19, from a lead that the simulator gave for [K4](k4-simulator-excuses.md).

Two hosts came back from backups, and the third without its disks. The session was disputed, and moved to other hosts. The third host's log was mounted again, with 100 more acknowledged inputs, but its bases were gone.
`session save` then failed for as long as that host answered.

## Cause
New members get bases from after the recovery, on which entries of the lost history cannot be replayed. The old members held nothing that the crew lacked, so they were released.

## Fix
Until a recovery is confirmed, a former member that has a base from before it keeps that, and its log (`node/release.rs`). A member that stays does not replace such a base, since no turn runs meanwhile.

The first fix kept them only while the recovered log was in doubt: some host was silent, was ahead or had a doubtful new disk, or the service or a client with a seal had objected. That missed a crew which moved on before any of those.
Keeping them always would have held up every drain after a plain power cut, for as long as a session's clients were away. So the doubt now decides only whether a drain waits. Otherwise the host shows the session as released, and may be stopped.
An earlier attempt took any objection for a doubt. Simulator seed 1464 then failed, since a client with a made-up record could keep former members from ever being released.

A host whose disk is full or failing still gives the old state up, unless there is a doubt. So does an operator who empties a drained host.

## Cost
While a recovery is unconfirmed, the hosts that had a base before it keep the session's files, and count it against their limits. While it is in doubt, their drains wait. A release, a dispute and a session's status are one byte larger.

## Tests
Both cases in `audit/cases/recovery/disputed_crew_moves_on.py` failed with "the later entries cannot be saved".
`former_members_keep_their_old_state_until_a_recovery_is_confirmed_and_hold_up_no_drain` failed with "the old state is deleted", and `a_member_that_stays_keeps_its_old_base_until_a_recovery_is_confirmed` with "the old base is replaced".
The simulator demanded that every former member delete its files. It now lets one keep a base from before an unconfirmed recovery, if that holds up no drain. It must still delete them if the recovery is then confirmed.

## Attacks
After the disputed crew had moved on, every host was restarted. In another run it was moved back to the two hosts with the old base, and away again. Both times the later entries could still be saved.
A drain that went on waiting after a save was [O48](o48-drain-after-an-unconfirmed-save.md).
A saved session stayed unconfirmed for 70 s under a moving sky of eight hosts, and through a second power cut. It served once its client was back.
