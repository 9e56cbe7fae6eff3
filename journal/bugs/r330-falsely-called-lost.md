Open. **R330: in one simulator seed a client was told that too many disks had lost the session's data, which was false.** The cause has not been traced, and the oracle may be at fault.

## How it showed
`statite sim --seed 72051284` at `90efe35e` fails `HonestRefusal` after 15.6 s of many faults at once.

It was among the 66,800 seeds from 72033400. None of those failed on a lost input or a second emitter. Fifteen more missed a limit on service:

| Check | Seeds |
|---|---|
| Resumption within 2 s | 72046521, 72072009, 72080812, 72088311, 72091635, 72092910 |
| No refusal after one fault | 72053624, 72054373, 72061804, 72072684, 72075364, 72095420, 72099259 |
| Reopening within 5 s | 72064491, 72082707 |

The 33,400 seeds before them ran out of time, and gave no result.
