Open. **R81: after a power cut with one bad disk, a second bad disk within 10 s leaves a session waiting for an operator.** That is so even if the second is outside the crew, and two voters have every input.
Nothing is lost. The fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md) brought this in, and lists it as a cost. But promises 27 and 35 of [the list](../../audit/promise-list.md) do not allow it.

## How it showed
Found by the check of the promises. In seed 717042 of `audit/everything.py`, logs were damaged one at a time, about 4 s apart, and all three sessions stopped for the rest of the run.
Seeds 717018 and 717038 ended likewise. By 717040, each restart of a host with a new disk seems to begin the 10 s again.
In the case below `session show` waits for "an operator, because h1, h2 have new disks". `0a8102b` reopens the session.

## Cause
One disk that the log does not name holds a recovery up for 10 s, and two hold it for good. A disk counts as such even if the one that it replaced had already answered that recovery's census.

## Fix
None has been tried. A known disk that has answered since the crew stopped could speak for the one that follows it. That would have to be logged, since the power may fail again.

## Cost
None yet.

## Tests
`on_a_host_outside_the_crew` in `audit/cases/second_bad_disk_during_the_wait.py` is expected to fail.

## Attacks
None yet.
