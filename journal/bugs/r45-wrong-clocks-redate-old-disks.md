Fixed. **R45: clocks that were fast together for a while made old disks count as new,** and later power cuts then waited for an operator.

## How it showed
Found by a tester of the fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md), which brought it in.

The hosts were first started with right clocks. All were then stepped an hour forward, and were right again after a power cut. The session did not reopen, and said that every host had a new disk.
Hosts that had restarted once before the step reopened it.

## Cause
The process that marked a log directory dated the mark again whenever the agreed time changed. It took every change for a correction, and a wrong time is agreed once it has stood for as long as the right one had, or for ten minutes.
No later process changed the date. So the disks were newer than any crew's last service until the wrong date had passed.

## Fix
A recovery now asks whether its log knows a disk's identity, and reads no date ([R26](r26-former-crew-confirmed-without-the-later-disks.md)). Marks are no longer dated again.

## Cost
See R26.

## Tests
`of_hosts_that_have_never_restarted` in `audit/cases/recovery/wrong_clocks_redate_old_disks.py` failed with "have new disks". It used to wait for the marks to change, and now waits for the hosts to store the wrong time.
`disks_that_were_replaced_while_it_served_hold_up_no_recovery_whatever_their_dates` has the rule.

## Attacks
The cases with slow and fast clocks that broke the earlier fixes were run again.

A tester checked that its case still gets the hosts to agree on the wrong time. Without the new dates, [an earlier build's logs](r65-earlier-logs-go-by-dates.md) trusted new disks with slow clocks.
