Fixed. **K902: `plan` exits with 0 for limits under which no session can be created.**

**Promise.** Q145. The command's help suggests `--set hosts.limits.memory_mib=…`. sky.md does call the load an estimate.

**Trigger.** One session of 32 MiB, with `memory_mib = 48`, `base_disk_mib = 48` or `log_disk_mib = 16`.

**Harm.** `plan` says yes to everything. `run` exits with 2, since hosts decline the session. Seen once: with every host `capped` at a quarter of the input rate, `plan` exits with 0, and the run is refused with no fault.

**Cause.** `crates/lab/src/sizing/demand.rs:20-26` charges one state and one base. Hosts also keep room to cut a base, for two more bases, and for twice the log (resources.md).

**Runs.** Each form 3 of 3. The control passed 3 of 3.

Found by a tester who followed up others' leads.

## Fix
The forecast asks the hosts' own rule, `Settings::lacks_room_for`, and no longer has one of its own. It also passes over a host that is `capped` below what its copies need.
A session that no host took was left out of the time that should be served, so a few among many went unnoticed. Now one is enough to fail the plan.

## Cost
None.

## Test
`audit/cases/run plan_passes_what_hosts_refuse`. Line numbers above are those of `193c9407`.
Also `one_session_among_many_that_no_host_takes_breaks_a_promise`.
