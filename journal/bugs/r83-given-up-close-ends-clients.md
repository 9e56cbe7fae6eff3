Open. **R83: a host with the tombstone of a history that an operator has given up tells the clients of the crew that carried on that the session is `closed`.** They give up for good, while the session goes on.

## How it showed
Found with [R82](r82-given-up-close-deletes-the-crew.md), by a tester of the fix of [R73](r73-voter-returns-with-more.md). It is older than that fix.

After the same steps as there, the hosts with the tombstones came back in a power cut, and the crew's own disks were sound. Its client was ended as `closed`, and the session recovered without it.
In another run a client was ended so on its return to a session that was `serving`.

## Cause
A host answers a hello from its tombstone, in a term above the client's own. A hello does not say which history the client knows, and nothing tells a host outside the crew that its tombstone has been given up.

## Fix
None has been tried. The source's census finds such hosts, and could have them replace the tombstone with that of a former member. That would leave the time before it has reached them.

## Cost
None.

## Tests
Expected to fail: `outside_the_crew` in `audit/cases/tombstone_of_a_lost_history.py`. Its control has no close.

## Attacks
None yet.
