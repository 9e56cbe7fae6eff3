Fixed. **R311: lines could be laid over another cut than the one that they were found against.** No release had it.

## How it showed
By reading `7b2ada8b`. No run showed it.

## Cause
A donor found a kept cut by the id of its transfer. A receiver repeats its request under that id if it loses the connection before it hears anything, and the donor may
by then have sent a whole small base. It then keeps two cuts under one id, and could compare with the one that never arrived. A line that changed between the two, and later changed back, would stay wrong in the copy.
Only the rolling digest could have noticed, some time later.

## Fix
The stream of lines begins with a hash of all the memory that they were found against, under a random seed. The receiver hashes its own, and changes nothing unless they agree. It then replays.

## Cost
One more pass over memory on each side in each round. Both come before the new cut, so the copy ends no further behind.

## Tests
`lines_are_refused_by_a_copy_that_is_not_the_kept_cut`.
