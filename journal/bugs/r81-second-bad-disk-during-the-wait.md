Fixed. **R81: after a power cut with one bad disk, a second bad disk within 10 s left a session waiting for an operator.**

## How it showed
Found by the check of the promises. In seed 717042 of `audit/everything.py`, logs were damaged one at a time, about 4 s apart, and all three sessions stopped for the rest of the run.
Seeds 717018 and 717038 ended likewise. By 717040, each restart of a host with a new disk seems to begin the 10 s again.
In the case below `session show` waited for "an operator, because h1, h2 have new disks". `0a8102b` reopens the session.

## Cause
One disk that the log does not name holds a recovery up for 10 s, and two hold it for good. A disk counts as such even if the one that it replaced had already answered that recovery's census.

## Fix
[Stations](../stations.md) say whether the session went on, so new disks are not counted, and the wait of 10 s has gone.

`a_power_cut_with_one_empty_disk_needs_no_operator_whatever_befalls_another_host` has each of the faults, with the second power cut among them.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

A census keeps the last answer of each disk that is replaced while it lasts (`protocol/census.rs`). A new disk is not counted among the two if the disk that the log names has answered,
and none of that host's earlier disks has shown work that the log lacks (`source/rivals.rs`). A later crew is older than the census, so such a disk takes no proof of one with it.
Each new disk still holds the recovery up until its host has run for 10 s, since a configuration may have been lost with the old one.

While it waits for a new disk, a source logs which known disks have shown nothing (`census/findings.rs`), so the next source knows too. That covers the source's own disk.

**What has no fix** is a second power cut before the confirmation. Copy every disk during the wait. In one history the power is then cut, and a second disk is emptied. In the other the session is confirmed, and moves to the two hosts in question
and one more. It acknowledges an input of a client that then leaves. Those two lose their disks, and the copies are put back on the others. Every disk and present client is the same in both, so to believe the logged answers in the first is to lose that input in the second.
The same goes for two disks that are lost before either has answered, which is [R26](r26-former-crew-confirmed-without-the-later-disks.md). Refusing in both costs the operator's `--accept-loss`.

### Cost
No type or message changes. A wait for a new disk adds changes of crew, with an entry for each host, until the confirmation. The 10 s begin again with the second disk, and with each restart of a host that has a new one.

### Tests
`a_disk_that_is_replaced_after_it_has_answered_the_census_needs_no_operator` fails without the fix, with "it waits for an operator". So did `on_a_host_outside_the_crew` in `audit/cases/disks/second_bad_disk_during_the_wait.py`, which now passes.
So does `a_source_whose_disk_is_replaced_after_it_has_taken_the_census_needs_no_operator` if the answers are not logged.
In `disks_that_are_replaced_after_they_have_shown_a_later_crew_still_count_as_new` a former crew serves if what the earlier disk showed is ignored.
These failed: `nor_does_one_that_is_replaced_at_a_second_power_cut`.

### Attacks
The cases of R1, R25, R26, R29, R56, R63, R65 and R68 give the same verdicts as before. The seeds of `audit/everything.py` above have not been run again.
A tester emptied a spare host in a power cut and then the source during the wait, on real hosts, and the session came back whole with no operator.
Seed 1317042 of the plan `rot` stopped sessions in three runs of three at `35fac96`, and in none of three at `a70bb72`. Its victims differ between runs. In five more of each, side by side on a busy machine, two left inputs unserved at `63f5f40` and all five at `a70bb72`.
So it does not seem to be new. Its faults fit this bug, but what the sessions waited for was not read.
