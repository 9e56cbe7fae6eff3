Fixed. **T3381: while all hosts wait for cores, a saturated source hands over to a follower that is no faster.** That made 3 to 6 moves in 150 s, which shortened no wait. Nothing is lost.

Found by a model, with a sweep in virtual time.

## Cause
A saturated source asks the sky for another host, and that request stands for 3 s. It then took the advised host as soon as that was in step, which was when the shortage had ended.

## Fix
It goes only while it is still saturated, and only if the follower needs a tenth less time for the same turns. [The journal](../moves-at-the-limits.md) has the numbers.

## Cost
A source stays although a follower is up to a tenth faster.

## Test
The story `nor_do_turns_that_wait_for_cores`.
