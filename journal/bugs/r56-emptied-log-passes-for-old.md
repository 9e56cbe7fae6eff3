Open. **R56: a log whose segments were deleted passes for an old disk that never held the session.** If that happens to every host of the later crew, old disks bring back a former one, which serves without acknowledged inputs.
This is [R26](r26-former-crew-confirmed-without-the-later-disks.md) by another route.

## How it showed
Found by reading, and shown by a tester of earlier fixes on six real hosts.

A session moved from hosts 0 to 2 to hosts 3 to 5. Those were stopped and lost `log/*.log`, and two of the first three got old disks. The former crew served.
It stayed `unconfirmed` if the later hosts lost both directories, or all of `log/*`, with which they do not start.

## Cause
A census takes a disk's age from its directory's mark (`host/src/first_use.rs`), which outlives the segments. These hosts could have known better: their bounds showed that the log's end was missing, and they had bases of that session.

## Fix
None has been tried. A start that finds a gap which may have held any session's records could date the mark anew.

## Cost
None yet.

## Tests
`without_its_segments` in `audit/cases/emptied_log_passes_for_old.py` is expected to fail.

## Attacks
None yet.
