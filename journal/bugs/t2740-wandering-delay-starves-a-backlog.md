Fixed. **T2740: after one refusal, a wandering delay between hosts keeps a client at 64 KiB a second without end.** With the reference load that is 370 inputs a second of 4,000. The client fell 31 s behind, and was not refused again. This is what the fix of [T1733](t1733-whole-fault-scenarios-refuse-clients.md) left.

- **Trigger.** A client is cut off for 3 s, while the delays between hosts wander out of step between 0 and 40 ms.
- **Cause.** `Path::signal` in `source/pacer.rs` compares each round trip with the least of the last 5 to 10 s. `measure_jitter` sees only samples that stand out from both neighbours, so a smooth rise counts as a queue. `LEAST_RATE` is below what the client offers.
- **Fix.** The pacer has a floor that no delay lowers: 1.5 times the rate at which the client's hellos say that it offers inputs, plus a twentieth of its backlog each second. The tolerance that grew at the least rate is gone. [The design](../a-backlog-always-drains.md) has the numbers.
- **Cost.** A session that does not fit a link to a follower now overfills it after a refusal, as it does without one.
- **Tests.** The case below, and `a_backlog_drains_whatever_delays_the_followers_reports` with six forms of delay.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2740
