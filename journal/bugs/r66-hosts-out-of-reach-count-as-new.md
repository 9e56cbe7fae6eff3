Fixed. **R66: after a plain power cut a session waited for an operator, if two hosts that had never been in reach had risen meanwhile.**

## How it showed
Found by a tester of that fix.

Six hosts ran from the start, and three could be reached only from 10 s before they rose. The power was cut before then, and came back after it. The session said that those three had new disks. The earlier build reopened it.
With the usual reach it takes an outage of five minutes, in a sky that does not repeat or has not yet. Hosts in orbit can always be reached.

## Cause
A log knows only the disks that its source had heard of, and any other counts as new.

## Fix
[Stations](../stations.md) say whether the session went on, so it no longer matters whose disks are new.

`since_they_were_out_of_reach` in `audit/cases/recovery/hosts_that_a_log_never_met.py` passes with the same faults.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

None is possible without losing acknowledged inputs elsewhere. Copy the disks of the hosts that the log knows.

1. The power is cut, and comes back after the other hosts have risen.
2. The session moves to those hosts as they rise, and acknowledges an input of a client that then leaves. They lose their disks, and start on new ones with slow clocks. The copies are put back.

The copies and the present clients are the same in both, and the other hosts have random identities that nobody has heard of. Only their marks' dates could differ, and a slow clock makes those the same.
`of_hosts_that_the_former_crew_never_heard_of` is the second history, so trusting the dates would bring that loss back. Refusing in both is the present wait.

What would settle it is a record of each disk that does not depend on reaching its host, such as in the signed configuration. Statite has none, and none has been built.

### Cost
The operator's `--accept-loss`.

### Tests
`since_they_were_out_of_reach` in `audit/cases/recovery/hosts_that_a_log_never_met.py` failed.

### Attacks
None yet.
