Fixed. **R30: a former crew whose clocks were as old as its disks did not ask the hosts that had risen since.** It served without some 6,500 acknowledged inputs, while the real crew was paused for 5 s.

## How it showed
Found by a tester of the core. All three clocks were 45 s slow, as on machines that keep the time on their disks.

## Cause
The census lists hosts by the sky at the asker's time, and three clocks that agree are believed.

## Fix
Each hello carries the client's time. If a client that could confirm the log is ahead, the source lists the hosts for that time too, before it confirms anything. The census also [goes on afterwards](r29-census-from-an-old-book.md).

The first attempt sent the time by which the client follows the sky. That failed, since a terminal takes the time on which the hosts agree. It now sends its machine's own, if that is later.

If the client's clock is as old as the disks too, nothing present differs from a power cut at that time, which is [R19](r19-unseen-rollback.md).

## Cost
A hello is up to five bytes longer. A client whose clock is ahead makes a recovery ask more hosts. In a sky where those are out of reach, the recovery waits until the clock is put right and the source changes, or an operator resumes. The list moves on with time, so waiting may never be enough.

## Tests
`while_the_real_one_is_paused` in `audit/cases/recovery/former_crew_with_old_clocks.py` failed with "the former crew serves".

## Attacks
A client cannot restart the census by naming ever later times, since only its first hello counts, and a stranger's does not count at all. That is by reading.

The case failed on the earlier code and passed on this, and power cuts just after every host's clock had been an hour fast reopened at once.
