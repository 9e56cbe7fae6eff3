Fixed. **H1172: after a large JavaScript app keeps one large buffer, every later input fails.** H906 is only partly fixed.

**Promise.** A session holds about 256 MB (B2), and is not refused without a fault (P11). The app is within its limits, and its own turns are short.

**Trigger.** The heap takes longer than `turn_time` to collect. An input keeps a large block, and there is no room for a second of that size. One example is 256 MiB of readings and a buffer of 64 MiB, with `memory_mib = 384` and the default `turn_time`. The case uses 80, 32 and 136 MiB and 250 ms, to be quick.

**Harm.** That input succeeds. Every later one fails with "a turn ran for over 1s (in JS_RunGC < turn < statite_input)", even one that only reads. Every third failure suspends the session, and resuming does not help. An upgrade was not tried.

**Cause.** `turn` in runtime.c begins with `collect_after_large_blocks`, which clears `large_bytes` and collects. The turn runs out of time and is undone, and `large_bytes` with it. `statite_collect` does not clear `large_bytes`, so the second try collects again too.

**Runs.** All on Winch. 3 of 3, and 1 of 1 at the full size. In another run 8 inputs of 8 failed, across two resumptions. The control, with room for a second buffer, passed 3 of 3.

**Related, seen once.** With 150 MiB of readings under a limit of 208, the input that made a buffer of 40 MiB itself timed out in `JS_RunGC` on both tries. Probably `collect_in_time` lowers the threshold within that turn.

Found by the tester of apps, SDKs and clients.

## Fix
`statite_collect` clears `large_bytes`, so the second attempt does not collect.

The related failure was reproduced with a limit of 120 MiB. `collect_in_time` ran inside the allocator, and set the threshold from a heap size that did not yet include the new block. The block itself then passed that threshold. It now counts the block.

## Cost
The input after the large block still costs one attempt that runs out of time, and a move, as in H906. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run H1172`.
