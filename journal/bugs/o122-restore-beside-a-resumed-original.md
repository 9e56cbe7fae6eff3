Open. **O122: an original that is resumed from backups, after it was closed and restored, does not take the state back.** It serves beside the copy, and a later restore needs no flag while the original's hosts are silent.

## How it showed
Found by a tester of the fix of [R83](r83-given-up-close-ends-clients.md), in builds from before that too. A session was closed with a save, and restored on three other hosts. While those were frozen, the first three were put back and a loss was accepted, with a warning that the session might run twice.
Once all were up, both served, and `status` said nothing of it. With the copy closed and the original's hosts frozen, a restore of the copy's save exited with 0, and said that the original had acknowledged nothing since. With them up it was rightly refused.

## Cause
By reading: the old disks know of no later owner, so the original resumes as the first. The search for the owner starts at the newest, which is the closed copy, and never asks about the original.

## Fix
None has been tried. The original would have to learn of the later owner when those hosts return, and then stop or take the next epoch.

## Cost
None.

## Tests
Expected to fail: `while_its_hosts_are_silent` in `audit/cases/restore_beside_a_resumed_original.py`, which is the finder's case with the copy closed.

## Attacks
None.
