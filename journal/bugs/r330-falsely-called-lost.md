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

## One bad sector gets a session called lost: the cause of R330

**Promise:** Q22 (promise 17), Q24, Q7, Q36.

**Faults needed:** a power cut. One follower stops after joining the recovered crew and before its confirmation, and keeps its disk. A second power cut damages one sector of the other follower's last frame.

**Harm:** the client is told `lost` for good and the session's state is `lost`, although two disks are unharmed and one has everything.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/node/recovery.rs:328,371-374`. `is_failed_attempt` takes the follower's log for that of a failed recovery, since its stored crew is unconfirmed and so ranks lower. But the others confirmed that very recovery. It then counts as an empty disk. **Seed 72051284 is the same bug**, shown with a patched simulator: host 0, frozen at 7.32 s, is dropped by this test; the crew is joint and host 4 is empty. The oracle is right.

**Runs at 193c9407:** 5 of 5. The control, in which the follower stops after the confirmation, passed 5 of 5.

**Fix to try:** return false from `is_failed_attempt` if `crew.is_confirmed() && log.end.term >= crew.reformed`. With that the seed passes. I ran no other seed, and no real process, with it.

Seed 1426104534 was found later. It fails in the same way, and passes with that guard.

Found by a review of the code and the journal, and then reproduced.

Its case is `audit/cases/run follower_that_missed_a_confirmation`. Line numbers above are those of `193c9407`.
