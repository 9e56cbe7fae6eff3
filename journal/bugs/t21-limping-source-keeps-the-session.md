Open. **T21: a source that runs for 20 ms in every 300 keeps its session for 2 to 12 s.** Inputs wait for up to 5.8 s, and clients are refused.

An independent review of `bf8c219` saw it in four trials of four, with SIGSTOP. Nothing judges a source by the service that it gives. No fix has been tried, and it has no test yet.
