*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **R330: a session that was whole was called lost,** if one disk of a joint crew was empty and another voter had missed the confirmation of the last recovery. Nothing was deleted.

## How it showed
`statite sim --seed 72051284` at `90efe35e` failed `HonestRefusal`, after 15.6 s of many faults at once.

It was among the 66,800 seeds from 72033400. None of those failed on a lost input or a second emitter. Fifteen more missed a limit on service:

| Check | Seeds |
|---|---|
| Resumption within 2 s | 72046521, 72072009, 72080812, 72088311, 72091635, 72092910 |
| No refusal after one fault | 72053624, 72054373, 72061804, 72072684, 72075364, 72095420, 72099259 |
| Reopening within 5 s | 72064491, 72082707 |

## Cause
The log of an unconfirmed recovery has the highest term, even if it began from old disks. So that it would not lead, it counted as an empty disk once most voters outranked it.
But the log of a voter that froze just before the confirmation looks the same. With one disk really empty, that half of the crew then seemed to have no majority of whole logs.

In a crew of three, both other voters must have logs in order to outrank it. That is why it took a joint crew.

## Fix
Such a log is only barred from leading. It counts as whole, and so does its base. That is as safe as before the attempt, since a host gives up its log only to a crew of at least its rank.

Exempting only logs whose recovery was later confirmed would have fixed the seed, and left the same false verdict after an attempt that really failed.

## Tests
`an_outranked_log_of_an_unconfirmed_recovery_does_not_lead_and_is_still_whole`, for both.
