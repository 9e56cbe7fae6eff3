Fixed. **O97: a save kept its confirmed end although the session had been recovered from older disks meanwhile.** The fix of [O83](o83-log-outruns-a-save.md) brought this in.

## How it showed
Found by reading. In the case, the disks were put back by one input during a save. Every later attempt copied the whole log in vain, and after two minutes the command failed with "the session's log changed".
By the code, a base of the recovered crew beyond that end would have been saved as confirmed, without the input. That was not seen.

## Cause
A log that ends in a later term has every committed entry, but only within one history.

## Fix
The end is kept only while the crew has not been re-formed. Otherwise the next attempt finds its end afresh.

## Cost
A save that meets a power cut is unconfirmed if the recovery is not confirmed by its next attempt.

## Tests
`with_a_rollback_meanwhile` in `audit/cases/saves/save_outrun_by_moves.py` failed with "the session's log changed" without the fix.

## Attacks
A tester cut the power during a save on real hosts, and the restored save had every note. With the disks put back and one host left down, the save fails after 26 s and names that host, as it did before the fix.
