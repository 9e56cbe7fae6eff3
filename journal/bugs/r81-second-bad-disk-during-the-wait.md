Open. **R81: after a power cut with one bad disk, a second bad disk within 10 s leaves a session waiting for an operator.** That is so even if the second is outside the crew, and two voters have every input.
That is mended where one source has heard from the second disk before it went bad, and is open otherwise. Nothing is lost. The fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md) brought this in, and lists it as a cost. But promises 27 and 35 of [the list](../../audit/promise-list.md) do not allow it.

## How it showed
Found by the check of the promises. In seed 717042 of `audit/everything.py`, logs were damaged one at a time, about 4 s apart, and all three sessions stopped for the rest of the run.
Seeds 717018 and 717038 ended likewise. By 717040, each restart of a host with a new disk seems to begin the 10 s again.
In the case below `session show` waited for "an operator, because h1, h2 have new disks". `0a8102b` reopens the session.

## Cause
One disk that the log does not name holds a recovery up for 10 s, and two hold it for good. A disk counts as such even if the one that it replaced had already answered that recovery's census.

## Fix
A census keeps the last answer of each disk that is replaced while it lasts (`protocol/census.rs`). A new disk is not counted among the two if the disk that the log names has answered,
and none of that host's earlier disks has shown work that the log lacks (`source/rivals.rs`). A later crew is older than the census, so such a disk takes no proof of one with it.
Each new disk still holds the recovery up until its host has run for 10 s, since a configuration may have been lost with the old one.

Those answers are only in the source's memory. So an operator is still needed if the power fails again or the source changes before the confirmation, or if the second disk goes bad before it has answered a source.
The first could be mended by logging the answers, which has not been tried. Logging the new disk as a known one would need no new format, but would skip its 10 s.

## Cost
No format or message changes. The 10 s begin again with the second disk, and with each restart of a host that has a new one.

## Tests
`a_disk_that_is_replaced_after_it_has_answered_the_census_needs_no_operator` fails without the fix, with "it waits for an operator". So did `on_a_host_outside_the_crew` in `audit/cases/second_bad_disk_during_the_wait.py`, which now passes.
In `disks_that_are_replaced_after_they_have_shown_a_later_crew_still_count_as_new` a former crew serves if what the earlier disk showed is ignored.
Expected to fail: `nor_does_one_that_is_replaced_at_a_second_power_cut`.

## Attacks
The cases of R1, R25, R26, R29, R56, R63, R65 and R68 give the same verdicts as before. The seeds of `audit/everything.py` above have not been run again, and nobody else has attacked the fix.
