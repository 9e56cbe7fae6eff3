Fixed. **R65: a former crew whose backups were from an earlier build could serve on the word of hosts that had lost their logs.** It carried on without acknowledged inputs.

## How it showed
Found by a tester of the fixes of [R26](r26-former-crew-confirmed-without-the-later-disks.md) and [R56](r56-emptied-log-passes-for-old.md).

Hosts 0 to 2 were backed up on commit `0a8102b`, and upgraded. The session moved to hosts 3 to 5. Those got new disks and clocks that were ten minutes slow, or lost their segments, and the backups were put back. The former crew served.
The earlier build had withstood the slow clocks.

## Cause
A log that names no disks goes by their dates. A new disk's date no longer followed the corrections of its host's clock, and a loss of records adds only one second to it.

## Fix
A process that finds its log new, or short of records, gives its own start as the date, by the corrected time.

A restart undid that. So a mark now says if this build has made it, or has found its log short of records. Such a disk is newer than every log of the earlier build, whatever its date.
A source logs disks before its first turn, so a log that has served and names none is sure to be one of those. Only a session that has never served still goes by dates alone.

That left a log with neither segments nor bounds, under a mark of the earlier build, which is byte for byte what that build left on every idle host. The two cannot be told apart, so the recovery now refuses in both.
For a log of that build, every disk that has neither a log nor a tombstone of the session counts as new (`source/rivals.rs`). Counting only the blank ones would miss a host that has since been started, or has held another session.

## Cost
After an upgrade from protocol 3, a session needs `session resume --accept-loss` once if two hosts that its recovery asks have never held it. In a cluster of five or more hosts that is nearly every session. One such host holds it up for 10 s.
That gives the session a waiver, with [its cost](r83-given-up-close-ends-clients.md). Sessions that a build of protocol 4 has served are not affected. No format or message changes.

If two hosts that a recovery asks find records missing at the start that upgrades them, the session waits for an operator. So it does if two hosts are first started with the upgrade. A first turn waits for the source's lease.

## Tests
`beside_new_disks_with_slow_clocks` and `beside_logs_without_their_segments` in `audit/cases/upgrades/logs_of_protocol_3.py` failed with "the former crew serves".
So did `beside_such_hosts_that_have_restarted` and `beside_logs_that_have_lost_all_but_their_marks`.
The `control` used to be that last case with the opposite demand. It is now a plain upgrade of three hosts, and `beside_idle_hosts_on_an_operators_word` is one of six, followed by a power cut that needs no operator.

## Attacks
A tester reran the cases, and tried no new fault. The old `control` and the case that was expected to fail made opposite demands of one set-up, so no fix could keep both. The tester found that its two replacements demand all that can still hold.
