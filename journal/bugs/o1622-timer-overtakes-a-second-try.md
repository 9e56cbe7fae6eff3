Fixed. **O1622: a timer came between a collection's last step and the input that it was for, and filled the memory again.**

The sound input then failed. The tester of [O1428](o1428-input-overtakes-a-collections-steps.md)'s fix found it by reading.

## Cause
A batch could end with the last step. And the source put no input into a batch that began with steps, so a timer that was due had nothing to wait for.

## Fix
Those batches bring the input, and it runs in the same one as the last step.

## Cost
That batch can be one turn longer. An input that back pressure holds meanwhile can still be overtaken.

## Test
`audit/cases/run O1622`. The form with 200 steps failed without the fix, and that with one did not.
