Fixed. **H17: a host that restarted declined its own session, if that had grown past one of its limits.** With no other host that had room, the crew stayed at two for good.

## How it showed
Found by a tester of the core.

`audit/cases/apps/restart_past_a_limit.py` lets an app outgrow `base_disk_mib`, and restarts one follower.

## Cause
An invitation was judged as for a new session, although the host had the session's log and base on its disk, and kept them.

## Fix
A host that has the session on its disk declines only if it is draining, or its disk is failing.

## Cost
None.

## Tests
The first case, which failed with "40 s after a restart of host 1, only hosts [0, 2] are members".

## Attacks
A host with no memory for its session was restarted with all the others, and the session served again. By reading, a failing disk still declines, since it counts as draining. Nothing was found.
