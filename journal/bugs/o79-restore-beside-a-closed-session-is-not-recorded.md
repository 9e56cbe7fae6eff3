Fixed. **O79: two copies of a state served, because the first was restored while the closed original awaited a host.** The fix of [O49](o49-restart-ends-a-download.md) brought this in.

## How it showed
Found by a tester of that fix. A session was closed with `--save` while it owed outputs to a client that was away. The power was cut, and one disk was destroyed.
It was restored with `--original-will-never-run`, which was true. The host came back with an empty disk. A second restore needed no flag, although the first copy's hosts were silent, and both served.

## Cause
Such a session used to be deleted at the restart, and its tombstones recorded the new owner. It now has neither tombstones nor a source until every voter answers, so the owner was recorded nowhere.
The tombstones that it left later passed for a whole record.

## Fix
A command that takes the state of a closed session with nobody to record that first has its hosts delete it, as a source would, and then records the owner in their tombstones.

Those hosts also answer from the tombstone in their metadata when they are asked for a state's newest owner, or for its rejected effects. Both had passed over such a session.

## Cost
One more survey in such a restore. It ends any download, as every restore does.

## Tests
`restored_while_the_closed_original_awaits_a_host` in `audit/cases/closing/forced_close_forgets_the_owner.py`, and the story `a_closed_session_that_awaits_a_host_tells_a_restore_what_its_tombstone_would`. Both fail without the fix.
The answer about the newest owner has no test of its own.

## Attacks
In a tester's cases, no second restore passed a first whose hosts were frozen: with only one voter up for the first, with that voter emptied afterwards, and with a restored copy as the closed session.
A restore that was refused left the closed session on its hosts. An original that was `unsaved` at the power cut was refused in spite of the flag.
