Open. **R24: a host gives up its old log before it has a new base.** If the only disk with a base is then lost, not even the older state can be saved. It takes three damaged disks, after which the session is refused as lost in any case.

## How it showed
Found by the simulator.

Harsh simulator seeds 822927 and 770649, on the code of the time, reported that the last copy of an acknowledged input was deleted. That is two seeds in about 30,000.
Later, seed 31011115 was the only one of 12,000 more to fail, and did so in the same way.

## Cause
A host whose log the crew's cannot continue begins a new one when it joins. [R7's fix](r7-learner-released-by-a-recovery.md) asks only that some voter had a base when it was welcomed.

## Fix
None has been tried. Waiting for two other bases would stop the repair of a crew that has only one. Left to try: the store keeps the old log and base beside the new log until a new base is on disk.

## Cost
None.

## Tests
Expected to fail: `a_host_keeps_its_old_state_until_it_has_been_sent_the_new`.

## Attacks
None yet.
