Open. **R66: after a plain power cut a session waits for an operator, if two hosts that had never been in reach have risen meanwhile.** Nothing is lost. The fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md) brought this in.

## How it showed
Found by a tester of that fix.

Six hosts ran from the start, and three could be reached only from 10 s before they rose. The power was cut before then, and came back after it. The session said that those three had new disks. The earlier build reopened it.
With the usual reach it takes an outage of five minutes, in a sky that does not repeat or has not yet. Hosts in orbit can always be reached.

## Cause
A log knows only the disks that its source had heard of, and any other counts as new.

## Fix
None has been tried. To the crew, these hosts look like those of a later crew which it never met and which have lost their disks, as in `of_hosts_that_the_former_crew_never_heard_of`. Only the marks' dates differ, and a slow clock makes those the same.
Trusting the dates here would bring that loss back.

## Cost
None yet.

## Tests
`since_they_were_out_of_reach` in `audit/cases/hosts_that_a_log_never_met.py` is expected to fail.

## Attacks
None yet.
