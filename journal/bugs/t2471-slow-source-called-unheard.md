Fixed. **T2471: a move from a slow source could be put down to a client that could not hear it.** The move itself was right. `a_source_that_slows_down_is_left` failed once in CI for that.

## Cause
A client's complaint moves a session, and the source calls itself too slow if it has had no rest for 300 ms. It counted that only from batches that had ended with inputs still waiting.
So a first long batch did not count, nor did inputs that had been sent ahead, nor a long batch that had just ended.

## Fix
It counts the time for which a batch has always been running or due, and remembers a long spell for as long as the complaint can last.

## A wrong guess, and a second cause
With twelve copies of the test on four cores, 9 of 88 failed. After the fix 30 of 336 still did, with all cores crowded. Traces showed another cause: the app took 3 s to compile, the client complained from its first second,
and that complaint was still standing when the test slowed the source. The session then moved at once, before any slow turn. The log of the failure in CI fits either cause.

So the test now lets the start pass before it chooses the source, and counts only the moves after that, which is stricter. The needless move after a slow start [remains](../leads.md).

## Test
`a_source_that_is_stuck_in_its_first_long_batch_is_replaced_as_too_slow`, in `crates/protocol/tests/stories/batches.rs`.
