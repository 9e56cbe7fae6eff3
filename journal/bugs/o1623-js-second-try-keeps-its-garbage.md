Fixed. **O1623: after a first try that ran out of time, a JavaScript input ran out of memory for want of a quick collection.**

It made 40 MiB of small cyclic garbage and then a string of 30 MiB, under a limit of 64. If a second try failed, the next input had no threshold either.
Both came with the fix of [H1260](h1260-js-large-block-collects-on-both-tries.md), whose tester found them by reading.

## Cause
The threshold was lifted whatever had used up the first try's time.

## Fix
`statite_collect` is given the limit that was passed. The runtime times its collection, and keeps the threshold unless that took over half of the limit.

## Cost
An app with so slow a collection can still run out of memory in this way, where one collection might just have fitted. The clock also counts time in which the host was busy with other work.

## Test
`audit/cases/run O1623`.
