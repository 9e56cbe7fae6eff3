Fixed. **T1184: one host's full base disk makes every `apply` and `revoke` exit with 1, although a majority has the change.**

**Promise.** A change is confirmed once a majority of the hosts has it. Status 1 means that it may yet be replaced, and is cured by running the command again when a majority answers (changing-a-cluster.md).

**Trigger.** One idle host of four has a full base disk.

**Harm.** Both commands exit with 1, also when repeated, as do `authority add` and `retire`. A script that waits for a confirmation never ends. With that host killed, `apply` and `revoke` exit with 0. By reading, the command also skips giving the change to the stations, which `tell_stations_if_confirmed` does only on success.

**Cause.** By reading: `Outcome::new` in `cli/src/commands/cluster/change.rs` makes any host's refusal a problem, and `is_success` wants none. A silent host is no problem.

**Runs.** It failed in 4 of 4 runs. The control, with that host down, always passed.

Found by the tester of operators' tools, disks and signals.

    audit/cases/run one_full_disk_fails_every_change

## Fix
A host that cannot store a version gives an answer of its own, `NotStored`. Commands name that host, and otherwise treat it as a silent one. Any other refusal still makes them exit with 1.
