Open. **H1172: after a large JavaScript app keeps one large buffer, every later input fails.** H906 is only partly fixed.

**Promise.** A session holds about 256 MB (B2), and is not refused without a fault (P11). The app is within its limits, and its own turns are short.

**Trigger.** The heap takes longer than `turn_time` to collect. An input keeps a large block, and there is no room for a second of that size. One example is 256 MiB of readings and a buffer of 64 MiB, with `memory_mib = 384` and the default `turn_time`. The case uses 80, 32 and 136 MiB and 250 ms, to be quick.

**Harm.** That input succeeds. Every later one fails with "a turn ran for over 1s (in JS_RunGC < turn < statite_input)", even one that only reads. Every third failure suspends the session, and resuming does not help. An upgrade was not tried.

**Cause.** `turn` in runtime.c begins with `collect_after_large_blocks`, which clears `large_bytes` and collects. The turn runs out of time and is undone, and `large_bytes` with it. `statite_collect` does not clear `large_bytes`, so the second try collects again too.

**Runs.** All on Winch. 3 of 3, and 1 of 1 at the full size. In another run 8 inputs of 8 failed, across two resumptions. The control, with room for a second buffer, passed 3 of 3.

**Related, seen once.** With 150 MiB of readings under a limit of 208, the input that made a buffer of 40 MiB itself timed out in `JS_RunGC` on both tries. Probably `collect_in_time` lowers the threshold within that turn.

Found by the tester of apps, SDKs and clients.

    audit/cases/run js_large_block_repeats_a_collection
