Open. **T21: a source that runs for 20 ms in every 300 keeps its session for 2 to 12 s.** Inputs wait for up to 5.8 s, and clients are refused.

An independent review of `bf8c219` saw it in four trials of four, with SIGSTOP. Nothing judges a source by the service that it gives. Commit `b38d524f` has a fix, which has not been separated from its speed work.

## Test
`a_source_that_limps_is_replaced_within_2_s` is expected to fail. Its turns cost nothing, so its inputs wait for only 0.3 s.
