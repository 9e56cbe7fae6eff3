Open. **R45: clocks that are fast together for a while make old disks count as new,** and later power cuts then wait for an operator.

## How it showed
Found by a tester of the fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md), which brought it in.

The hosts were first started with right clocks. All were then stepped an hour forward, and were right again after a power cut. The session did not reopen, and said that every host had a new disk.
Hosts that had restarted once before the step reopened it.

## Cause
The process that marked a log directory dates the mark again whenever the agreed time changes (`host/first_use.rs`). It takes every change for a correction, and a wrong time is agreed once it has stood for as long as the right one had, or for ten minutes.
No later process changes the date. So the disks are newer than any crew's last service until the wrong date has passed.

## Fix
None has been tried, for lack of time. `session resume --accept-loss` is the way out of each wait.

Left to try: date a mark again only until hosts first agree on a time. A date that is later than its own host's agreed time is certainly wrong, and could be brought back to that time.
Undoing the change would bring back a loss of acknowledged inputs, which is worse.

## Cost
None.

## Tests
Expected to fail: `of_hosts_that_have_never_restarted` in `audit/cases/wrong_clocks_redate_old_disks.py`. Its `control` passes.

## Attacks
There is no fix to attack.
