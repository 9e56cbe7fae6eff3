Open. **O48: a save of a session that is not confirmed holds up drains of its hosts, and nothing says why.** They wait for as long as the session does, which without its client or an operator is for ever.

## How it showed
Found by a tester of the fix of [R41](r41-crew-moves-on-from-the-last-old-base.md).

The power was cut while the only client was away, and the session was saved. A drain then said only "still needed by job" after 40 s, although three other hosts had bases. Neither `session show` nor `status` mentioned the save.
The drain ended at once when the client returned. Without the save it took 5 s.

## Cause
Since [O2](o2-documented-restore-loses-inputs.md), a host that has answered such a save is not released before a source has logged it (`Node::retire`), and only a confirmed source does that (`Replica::log_save`).
The new members are not told of the save.

## Fix
None has been tried, for lack of time. The wait ends when the session is confirmed. The host can also be stopped, since it keeps its disk.

Left to try: have `host drain` name the save, which the host's status already shows. To end the wait, the crew's members would store the save, and the host would go once they had.

## Cost
None.

## Tests
Expected to fail: `while_its_client_is_away` in `audit/cases/drain_after_an_unconfirmed_save.py`. Its `control` passes.

## Attacks
There is no fix to attack.
