Fixed. **O48: a save of a session that was not confirmed held up drains of its hosts, and nothing said why.** They waited for as long as the session did, which without its client or an operator is for ever.

## How it showed
Found by a tester of the fix of [R41](r41-crew-moves-on-from-the-last-old-base.md).

The power was cut while the only client was away, and the session was saved. A drain then said only "still needed by job" after 40 s, although three other hosts had bases. Neither `session show` nor `status` mentioned the save.
The drain ended at once when the client returned. Without the save it took 5 s.

## Cause
Since [O2](o2-documented-restore-loses-inputs.md), a host that has answered such a save is not released before a source has logged it (`Node::retire`), and only a confirmed source does that (`Replica::log_save`).
The new members were not told of the save.

## Fix
The members of a crew that is not confirmed now write down a former member's save as if they had given it, and say so. Once a majority of the voters have, that host no longer holds up a drain (`node/release.rs`).
It still keeps its own record until the save is logged, since that crew may turn out to be a stale one.

## Cost
A new message between hosts. Each host that such a session leaves keeps its files until the session is confirmed, as it did before.

## Tests
`while_its_client_is_away` in `audit/cases/saves/drain_after_an_unconfirmed_save.py` failed with "the drain waits", and no longer accepts an explanation in place of an end.
`a_crew_that_is_not_confirmed_takes_a_save_over_from_a_host_that_it_leaves` failed too. It empties the hosts that were left, and a close must still keep the later inputs.

## Attacks
Fresh simulator seeds. All three hosts were drained after such a save, and the new crew and two of those were restarted. After the confirmation the three were released, and a close kept a later input.
