Fixed. **O1720: a JavaScript input ran out of time on both tries, in a dozen collections of which each was quick enough.**

It came with the fix of [O1623](o1623-js-second-try-keeps-its-garbage.md), whose tester found it.

## Cause
The second try kept the usual threshold unless a single collection took half of `turn_time`.

## Fix
It counts its collections. Once they add up to that half, garbage may take a third of the free memory before the next. To lift the threshold altogether would bring O1623 back.

## Cost
An app gets the fix only when it is built with the new SDK. An input that makes several times as much garbage as there is memory can still run out of time.

## Test
`audit/cases/run O1720`.

[Its control was replaced](../replaced-tests.md#o1720s-control).
