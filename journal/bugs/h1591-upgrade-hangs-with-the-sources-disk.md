Fixed. **H1591: if the source's disk for bases hangs during an upgrade, the session stops beside two hot followers, and `status` exits with 0.** Nothing is lost.

**Promise.** One fault costs at most 2 s, and a host whose disk hangs moves its sessions away by itself (promises 10 and 11, and docs/resources.md). `status` fails if an open session is not serving.

**Trigger.** That disk hangs, for reads as well as syncs, after the source has passed the new bundle on and before it runs the upgrade. That is for as long as the followers store and compile it.

**Harm.** Nothing was served in the 30 s that the case waits. The client was told `unreachable`. The host drained after 10 s, and stayed the source.

**Cause.** `Wasm::upgrade` asks `HostBindings::bundle`, which calls `bundles::load`, which reads the bundle from the disk again, although it has been prepared. That is inside a batch, and outside any time limit. `Source::poll` considers no handover while a batch runs, and the source keeps its lease, so there is no election either.

**Fix.** The host keeps the program that it has prepared for a session until the upgrade takes it, so that turn reads no disk.

**Cost.** A prepared version that is never run stays in memory for up to 10 minutes.

**Tests.** Case `upgrade_hangs_with_the_sources_disk` failed before the fix. Its control, in which the disk hangs just after the upgrade, passed in all.

Found by the tester of the core.
