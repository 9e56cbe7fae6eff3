Fixed. **T1185: a base disk that hangs while the configuration is written is called healthy, and the host then takes no further revocation.**

**Promise.** A host drains once a call to its base disk has waited for 10 s, and `/health` says which disk is at fault (resources.md).

**Trigger.** The base disk hangs, and the next thing written to it is a new version of the configuration.

**Harm.** After 20 s `/health` still says `ok`. The host never takes the next version. It then shuts itself out, which is safe, but `/health` says to give it the cluster file or upgrade it, and does not name the disk. In one run, `status` then took 20 s and called the host `silent`.

**Cause.** By reading: `Stored::save` in `host/src/configuration/stored.rs` writes past the store's watched disk, so `BaseDiskWatcher` sees no pending call. `Configurator::update` holds its lock meanwhile, and every later version waits for that. The hourly `agreed-time` is written in the same way.

**Runs.** It failed in 4 of 4 runs. In the control the call that hangs writes a bundle, and `/health` always named the disk.

Found by the tester of operators' tools, disks and signals.

    audit/cases/run hung_configuration_write_goes_unseen

## Fix
Each of the two directories has a thread for these files (`configuration/directory.rs`), and its calls are watched like those for bases. So a hang drains the host, and `/health` names the disk, which may be the log's.
A caller waits for 10 s, and later callers not at all while that call lasts. So further versions come into force, are reported as not stored, and are written in order when the disk answers.

## Cost
A revocation can wait 10 s behind the call that hangs. Beyond 64 waiting calls, a write is dropped as on a full disk.
