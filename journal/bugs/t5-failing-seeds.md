Open. **T5: 22 seeds of the simulator miss the limits on service.** After at most one fault, with a standby in the sky, a client waits for over 2 s or
is refused.

## How it showed
Found by the independent review of `171906a`.

docs/promises.md lists 13. Nine more came from 100,000 fresh seeds: 930034207, 930047949, 930049849, 930055619, 930057189, 930059278, 930063192,
930088755 and 930089644. None breaks a safety promise.

## Cause
Mostly elections over long hops. docs/promises.md explains seven, and the other fifteen have no diagnosis.

## Fix
None has been tried. Each seed needs a diagnosis, and each cause a story, since what a seed does changes with the protocol. The seeds are best studied
at `171906a`, where all of them fail.

## Cost
None.

## Tests
Two stories in `elections.rs` are expected to fail, and do not depend on what a seed draws. `audit/cases/run known_failing_seeds` runs the seeds, and
decides nothing. At `171906a` all 22 failed. A seed that passes is no proof of a fix.
After the changes to repair and recovery only 930034207 and 930047949 still fail. It is not known whether the others were fixed or merely draw
something else. If these two drift as well, they must be replaced from a fresh sweep.

Fresh sweeps between the fixes found a few more, none diagnosed: 941004399 waits 2 s behind a paced backlog, 3004497 waits 2.00 s, and 980606 waits for an operator without need.
Five of 11,000 later ordinary seeds failed, and none broke a safety promise. After one fault, 32002272 waits 2 s, and 32002544, 32002672 and 32003134 have a client refused.
In 34001283 a recovery is never confirmed, although a second process with its client's token is connected. None has a diagnosis.

## Attacks
None yet.
