Open. **R41: a recovered crew that moved on deleted the state that another host's later entries follow on from,** so no save could hold those acknowledged inputs. That now needs a recovery that nothing has yet shown to be old.

## How it showed
Found by a tester of the fix of R19, from a lead that the simulator gave for [K4](k4-simulator-excuses.md).

Two hosts came back from backups, and the third without its disks. The session was disputed, and moved to other hosts. The third host's log was mounted again, with 100 more acknowledged inputs, but its bases were gone.
`session save` then failed for as long as that host answered.

## Cause
New members get bases from after the recovery, on which entries of the lost history cannot be replayed. The old members held nothing that the crew lacked, so they were released.

## Fix
A release says whether the recovered log is in doubt: some host is silent, is ahead or has a doubtful new disk, or the service or a client with a seal has objected. A host that has a base from before the recovery then keeps it, and its log.

The first attempt did so after any objection. Simulator seed 1464 then failed, since a client with a made-up record could keep former members from ever being released.
Keeping the base for as long as any recovery is unconfirmed would close the rest. But a session whose clients are away would then hold up every drain of its hosts after a plain power cut.

What is left: the crew moves on before anything shows its log to be old, or the only witness is a client that has opened its session again since, and so has no seal. And by reading, a member that stays can replace its own old base.

## Cost
While a recovery is in doubt, up to three hosts keep the session, and their drains wait. A release and a dispute are one byte larger.

## Tests
`while_it_is_disputed` in `audit/cases/disputed_crew_moves_on.py` failed with "the later entries cannot be saved".
Expected to fail: `before_anything_shows_that_it_is_old`.

## Attacks
After the disputed crew had moved on, every host was restarted. In another run it was moved back to the two hosts with the old base, and away again. Both times the later entries could still be saved.
A drain that went on waiting after a save is [O48](o48-drain-after-an-unconfirmed-save.md).
