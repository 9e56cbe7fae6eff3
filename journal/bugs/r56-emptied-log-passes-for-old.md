Fixed. **R56: a log whose segments were deleted passed for an old disk that never held the session.** If that happened to every host of the later crew, old disks brought back a former one, which served without acknowledged inputs.
This is [R26](r26-former-crew-confirmed-without-the-later-disks.md) by another route.

## How it showed
Found by reading, and shown by a tester of earlier fixes on six real hosts.

A session moved from hosts 0 to 2 to hosts 3 to 5. Those were stopped and lost `log/*.log`, and two of the first three got old disks. The former crew served.
It stayed `unconfirmed` if the later hosts lost both directories, or all of `log/*`, with which they do not start.

## Cause
A census took a disk's age from its directory's mark, which outlives the segments. These hosts could have known better: their bounds showed that the log's end was missing, and they had bases of that session.

## Fix
A host that finds records missing at its start renames the mark before it opens the log, so its disk has an identity that no session's log knows. It [still counts as the old disk](r62-restored-logs-count-as-new-disks.md) for the sessions
of which it is a voter, whose recoveries allow for what it may lack. Otherwise damage to a crew's logs would need an operator where it did not before.

A log that has never been written [has a file that says so](r63-truncated-log-passes-for-unused.md). So one without that, bounds or segments has been deleted.

## Cost
A host whose log lost records during an outage holds up the recoveries of sessions that it does not hold, as one with a new disk does: for 10 s, or with a second such host until an operator resumes them.

## Tests
`without_its_segments` in `audit/cases/recovery/emptied_log_passes_for_old.py`. `that_have_lost_their_segments` and `that_have_lost_all_but_their_marks` in `later_crew_has_new_disks.py` first make sure that the former crew knew those disks.

## Attacks
The cases in which damaged logs are recovered were run again.

A tester got a former crew to serve with [files of no bytes](r63-truncated-log-passes-for-unused.md), [an old tombstone](r68-old-tombstone-hides-a-loss.md), and [backups from an earlier build](r65-earlier-logs-go-by-dates.md).
