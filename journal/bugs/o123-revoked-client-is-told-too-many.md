Open. **O123: after an accepted loss, a revoked client is told that inputs are saved which the log no longer has.**

## How it showed
Found by a tester of an earlier fix. All disks were put back, a loss was accepted, and a client that was away was revoked. It was refused as `barred` with a `saved_through` of 11, and the log had one of its inputs. Unrevoked, it is rightly told `lost`.

## Cause
Any host may refuse a revoked client, without the session's log. `refuse_revoked` repeats the count that the client itself says was acknowledged.

## Fix
None has been tried. A count of zero would never be too high, but would have every revoked client enter saved inputs again. The true count needs the source, which a revoked client is kept from.

## Cost
None.

## Tests
Expected to fail: `after_an_accepted_loss` in `audit/cases/revoked_client_is_told_too_many.py`, which is the finder's.

## Attacks
None.
