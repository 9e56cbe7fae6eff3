Open. **H905: A silent outside service uses up every host's descriptors, and stops other sessions.**

**Promise.** Q15 (no refusal without a fault of its own), Q21. `crates/host/src/service/mod.rs:1`: "one slow service holds up nobody else".

**Trigger.** Three hosts with a soft limit of 1,024 open files, which is systemd's default; docs/examples/statite.service sets no other. 120 sessions in one cell each make one effect. The service accepts and never answers.

**Harm.** After about 270 s all three hosts are at the limit together. A session **with no service** is refused as `unreachable`. In the run that was watched for longer it stalled for about 50 s, then again and again; all its inputs were acknowledged in the end, and no host crashed.
`/health` does not answer, or blames the log's disk. Hosts log bundles and a base as "damaged", though no disk had a fault.

**The bound.** About 28 sockets and threads for each session, over all hosts, level from 300 s on (20 sessions watched for 720 s).

**Cause.** Each repeat leaves its request open for 5 minutes (`crates/host/src/service/requests.rs:58-76`). The silence moves the session about once a minute, and each new term starts again at 5 s intervals (`service/mod.rs:141`),
while the old requests stay (`:81`). There is no budget for the process, and a host does not raise its soft limit, as a terminal does (`crates/terminal/src/lib.rs:101`).

**Runs.** 3 of 3. Controls, once each, passed: a service that answers; and the silent service with a limit of 8,000 (1,174 files open).

**Fix to try.** Raise the soft limit at start, and cap a process's open requests well below it. Carry the interval across a fence. Do not take EMFILE for damage.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run silent_service_exhausts_descriptors`. Line numbers above are those of `193c9407`.
