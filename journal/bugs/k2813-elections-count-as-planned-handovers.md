Fixed. **K2813: the lab's report counted some elections as planned handovers, which flattered the pause.** It counted 111 of [T2812](t2812-elections-as-the-load-begins.md)'s, at 0 s. It gave 47 ms at p95, where the pass's own 200 handovers had 52.

- **Trigger.** Elections with no fault, whose pauses are shorter than the handovers'.
- **Cause.** Promise 8 calls every move planned unless a fault was near, so that a move which goes wrong stays in the sample. Nothing kept such moves from padding it.
- **Fix.** Each quantile of the pause is the higher of two: over every move with no fault, and over those that the sky, a drain or an operator asked for. The cause comes from the old source's notice of its fence, so a host's word can raise a figure and never lower one. The report gives the pause by cause, and `handovers.csv` each move's cause.
- **Not chosen.** Counting only fences as planned would have taken the worst moves out of the verdict: in the run of 600, those by plan alone had 177 ms, and all had 1,151. For the same reason `handovers.planned` still counts them all.
- **Tests.** `neither_elections_nor_scheduled_moves_hide_the_others_pauses` in `crates/check/tests/promises/service.rs`, and the smoke run in `crates/cli/tests/run.rs`, which demands the causes from real hosts.

Found by a model, in one run at `58693543`:

    statite run scenarios/plane-pass.toml --duration 130s --seed 7301
