Open. **O49: a power cut deletes the outputs that a client is collecting from a closed session.** The client is told `discarded`, which is true. No disk need fail.

## How it showed
Noticed in the attacks on [O30](o30-closed-without-its-outputs.md), and shown by a tester of earlier fixes.

A headset's terminal stalled for 3 s, so the close went ahead without it. It came back and was downloading when all three hosts restarted. It ended with 300 of 1,401 outputs.
It got them all if only the source restarted, or each host in turn.

## Cause
A member notes the tombstone in its metadata as soon as the close is committed. A restarted host that finds it there deletes the session at once (`RecoveredReplica::poll`), whatever it lists as undelivered.

## Fix
None has been tried. A closed session that owes outputs could be recovered like a closing one, which needs no client. A closed session would then wait for a silent host before it is deleted.

## Cost
None yet.

## Tests
`of_all_hosts` in `audit/cases/restart_ends_a_download.py` is expected to fail.

## Attacks
None yet.
