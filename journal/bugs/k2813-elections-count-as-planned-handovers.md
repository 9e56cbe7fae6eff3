Open. **K2813: the lab's report counts some elections as planned handovers, which flatters the pause.** It counted 111 of [T2812](t2812-elections-as-the-load-begins.md)'s, at 0 s. It gave 47 ms at p95, where the pass's own 200 handovers had 52. That may also explain the 271 moves of an earlier run.

- **Trigger.** Elections with no fault, as the load begins.
- **Cause.** Not traced.
- **Suggested fix.** Count a handover as planned only if the plan or a drain caused it.

Found by a model, in one run at `58693543`. No test shows it.

    statite run scenarios/plane-pass.toml --duration 130s --seed 7301
