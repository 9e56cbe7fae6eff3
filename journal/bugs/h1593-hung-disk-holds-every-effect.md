Fixed. **H1593: a former source's hung disk for bases holds up all of a session's effects after it has moved to a healthy host.** Nothing is lost.

**Promise.** One fault costs at most 2 s, and a host whose disk hangs moves its sessions away by itself (docs/resources.md).

**Trigger.** The source's disk for bases hangs, for reads as well as syncs, before that host has made its first call for the session. Every move to a new host opens that window, and it lasts until the app's next effect.

**Harm.** The session left the host after 10 s, and went on acknowledging inputs. 40 s later the service, which was up, had had none of its effects.

**Cause.** `SessionCaller::service` in `crates/host/src/service/mod.rs` reads the bundle from the disk to learn the service's address, with no time limit. The attempt therefore never ends, although no request has left. The former source goes on reporting it as running, and each report renews the successor's wait in `Attempts::follow`, which has no bound.

**Fix.** The address comes from the program in memory, which the source is running. The disk is read only if there is none. It costs nothing.

**Tests.** Case `hung_disk_holds_every_effect` failed before the fix. Its control, in which the host has made a call before its disk hangs, passed in all.

Found by the tester of the core.
