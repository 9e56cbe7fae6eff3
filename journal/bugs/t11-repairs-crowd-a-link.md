Open. **T11: after the loss of a host, repairs crowd a thin link, and sessions are refused at their next handover.** The fix of [R6](r6-voter-waits-for-its-base.md) brought this in. Nothing is lost.

## How it showed
Found by a tester of an earlier fix.

`statite dry-run --draw 188` has a load of 0.78, and of 0.98 once a host is lost. It now has 9 refusals, the longest for 40 s, and had none at `171906a`. With 12 other seeds it has 6 to 10 each, and had one in all.
Draw 186, at a load of 0.69 after its loss, has refusals with 7 of 12 seeds, and had them with 2.

## Cause
The only spare hosts are across thin links. Every crew's repair starts at once, outside the order that the sky gave their bases. Most of the sessions that are refused have a copy in range that has not taken over.
Letting repairs wait in the sky's queue again, and changing nothing else, left no refusal in three seeds. But then voters wait for up to a minute, which is R6.

## Fix
None. Putting a late successor's base before repairs did not help, and nor did taking away their priority at the donor. Left to try: have the sky book repairs on links, first and one after another.
The fix of R6 is kept, since a crew that waits for a repair is one disk nearer to a loss.

## Cost
None.

## Tests
`audit/cases/run T11` is expected to fail.

## Attacks
None yet.
