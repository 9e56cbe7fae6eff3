Open. **R26: a former crew serves if every trace of the later one is missing, and goes on when that returns.** It carries on without acknowledged inputs. The later crew's disks are kept.

## How it showed
Found by a tester of an earlier fix.

By an attack on [R1's fix](r1-former-crew-forks-a-session.md). All three hosts of the real crew ran with empty disks for a while, old disks brought a former crew back, and a client that had been away confirmed it.
The same can happen if the later crew is out of reach, and every host in between has lost its tombstone ([R25](r25-real-crew-has-set.md)).

## Cause
A host with an empty disk answers a census as one that never held the session. And the census is taken only before the confirmation.

## Fix
None has been tried. While those disks are away, nothing present differs from a session that never moved, which is [R19](r19-unseen-rollback.md). Once they are back it can be told.
Left to try: a recovered replica that holds a commit which a serving crew lacks has that crew suspended, for an operator to choose between them.

## Cost
None.

## Tests
Expected to fail: `a_former_crew_stops_when_the_later_ones_disks_return`.

## Attacks
None yet.
