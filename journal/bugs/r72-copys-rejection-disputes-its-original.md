Fixed. **R72: after a plain power cut, a suspended original was `disputed` if its restored copy had had one of their shared effects rejected.** It could then be closed only by force. Nothing was lost.

## How it showed

Found by a tester of the fix of [R43](r43-restore-repeats-a-rejected-effect.md), which brought it in.

## Cause

A session that has given up its state calls nothing, so its log lacked the rejection. Its recovery then found effect 2 missing from the service's position.

## Fix

While such a session has effects still to call, any position with fewer effects than its log is accepted. One with as many or more is compared as before.

Trying every set of effects that may have been left out would take up to 2²⁵⁶ digests. Asking the copy would make the original's recovery wait for the copy's hosts.

## Cost

The service shows less of a rollback in one case: the disks go back to a time when the session had given up its state, it had been resumed since, and it has had more effects rejected than it has made anew. Clients and other hosts check that log as before.

## Tests

`power_cut_after_the_copy_had_a_rejection` in `audit/cases/unlogged_rejection_disputes_recovery.py`, which found the original disputed without the fix.

## Attacks

Its finder's first case passes too. There the original has a sixth effect of its own and is closed after the restart, and the service applies 1, 3, 4, 5, 6.
