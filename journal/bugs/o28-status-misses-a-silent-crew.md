Fixed. **O28: `status` succeeded, with "0 of 0 open sessions are serving", while a session's whole crew was down.** With two of the three down it failed.

## How it showed
Found by a tester of the operator's tools.

`audit/cases/tools/status_misses_a_silent_crew.py` kills the three hosts of one cell.

## Cause
Only its own crew knows of a session, and `status` judged only the sessions that some host reported.

## Fix
It fails while two hosts of one cell are silent or faulty, and says that they may hold sessions that it has not counted. Hosts that have been removed or revoked do not count.

Hosts that the sky has put out of reach do not count either, since most of a large sky always is. A session whose whole crew has flown out of reach is [T6](t6-refused-for-good.md).

## Cost
`status` also fails when two idle hosts of a cell are down, until they are started, removed or revoked. Since there are stations, it does so only if none can speak for those hosts (`dead_hosts_that_hold_nothing`).

## Tests
The first case, which failed with "the client is refused, and status exits with 0".

## Attacks
The first fix counted to three. With two of a crew down and the third restarted on an empty disk, `status` succeeded again (`two_are_down_and_one_is_empty`). It now counts to two. A session that has lost two disks can still hide on one silent host.

`session create` can give a second session the name of one that it cannot see. Commands then refuse that name as ambiguous, and list both ids. Two creations at once are [O45](o45-one-name-for-two-sessions.md).
