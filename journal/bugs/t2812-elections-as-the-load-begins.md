Open. **T2812: in one run, all 200 sessions held an election in the same second as the load began, with no fault.** No client was refused.

- **Trigger.** `plane-pass.toml` on 32 cores, from which the hypervisor withheld 17 s in all.
- **Cause.** Not traced.
- **Suggested fix.** None yet. Look first at whether the hosts' live threads stall as the clients join.

Found by a model, in one run at `58693543`. No test shows it.

    statite run scenarios/plane-pass.toml --duration 130s --seed 7301
