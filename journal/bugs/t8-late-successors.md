Open. **T8: successors are hot too late.** Promise 13 was missed 96 times in the fleet, 24 in `dense`, 25 in `slow-sky` and 9 to 11 in each plane
pass.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the results](../../docs/results/README.md). Among slow hosts one successor took 55 s.

## Cause
Not traced. [T1](t1-jitter-starves-bases.md) and [T2](t2-donors-flood-a-link.md) each make bases late, and those machines were full.

## Fix
None has been tried. A trial of a fix for T1 took the plane pass's late successors from 9, 10 and 11 to 6, 6 and 4.

## Cost
None.

## Tests
`audit/cases/run successors_are_late` is expected to fail for as long as any of five dry runs at loads under 1 has a successor that is not hot when it
is needed. At `171906a` draw 100 had 5, and draw 165 had 7. The runs above are too large for a test, and it is not known whether their late successors
have the same causes as these.

## Attacks
None yet.
