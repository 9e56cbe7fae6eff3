Fixed. **O936: a JavaScript timeout of over 24.8 days fired early.**

Found by a tester who followed up others' leads. One of 90 days had run by day 25.

## Cause
The prelude cut delays to 2³¹ − 1 ms.

## Fix
It cuts them at 200 years, which still keeps a deadline within 64 bits.

## Cost
An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O936`.
