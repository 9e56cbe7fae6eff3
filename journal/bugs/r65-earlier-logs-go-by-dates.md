Open. **R65: a former crew whose backups are from an earlier build can serve on the word of hosts that have lost their logs.** It carries on without acknowledged inputs. That now takes a restart of those hosts, or logs that have lost their bounds too.

## How it showed
Found by a tester of the fixes of [R26](r26-former-crew-confirmed-without-the-later-disks.md) and [R56](r56-emptied-log-passes-for-old.md).

Hosts 0 to 2 were backed up on commit `0a8102b`, and upgraded. The session moved to hosts 3 to 5. Those got new disks and clocks that were ten minutes slow, or lost their segments, and the backups were put back. The former crew served.
The earlier build had withstood the slow clocks.

## Cause
A log that names no disks goes by their dates. A new disk's date no longer followed the corrections of its host's clock, and a loss of records adds only one second to it.

## Fix
A process that finds its log new, or short of records, gives its own start as the date, by the corrected time.

That is not stored, since the date is part of the disk's identity, so a restart brings the mark's date back. A log with neither segments nor bounds keeps its date too: the earlier build left every idle host's like that.
A whole fix has not been tried. Any disk that this build has marked is newer than every log of the earlier one, whatever its date. Marks would have to say so, and the rule must spare a session that is too young to have logged any disks.

## Cost
If two hosts that a recovery asks find records missing at the start that upgrades them, the session waits for an operator.

## Tests
`beside_new_disks_with_slow_clocks` and `beside_logs_without_their_segments` in `audit/cases/logs_of_protocol_3.py` failed with "the former crew serves". Its `control` is a plain upgrade.
Expected to fail: `beside_such_hosts_that_have_restarted`.

## Attacks
None yet.
