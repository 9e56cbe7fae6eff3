Fixed. **O1722: an answer came between a collection's last step and the input that it was for, and filled the memory again.**

The sound input then failed. The tester of [O1622](o1622-timer-overtakes-a-second-try.md)'s fix found it.

## Cause
After slow steps a batch had room for one event, and answers go first.

## Fix
While the app has steps, a batch has room for the most events. An input that is overtaken all the same [gets another collection](o1670-busy-clients-displace-a-second-try.md).

## Test
`audit/cases/run O1722`.
