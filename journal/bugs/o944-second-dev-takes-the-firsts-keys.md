Open. **O944: A second `statite dev` replaces, and then deletes, a running one's keys.**

**Promise.** Q146: "never overwrites or removes the files of a cluster that it did not make". That is said of `up`, which shares this code.

**Trigger.** `statite dev` twice in one project.

**Harm.** No warning. Once the second ends, the first still runs, its cluster file is gone, and no command can reach or save it. Only emulated clusters are affected.

**Cause.** `make_room` (`crates/cli/src/local_cluster.rs:148-150`) takes any emulated cluster's files for leftovers.

**Runs.** 3 of 3. The control passed 3 of 3.

**Fix to try.** Hold a lock on the directory while running, and refuse with the advice to use `--dir`.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run second_dev_takes_the_firsts_keys`. Line numbers above are those of `193c9407`.
