Fixed. **H1590: one follower's hung disk for bases keeps the app's bundle from every newcomer for 60 s, so a session can miss its handover.** Nothing is lost.

**Promise.** One fault costs at most 2 s, and a host whose disk hangs moves its sessions away by itself (promises 10 and 11, and docs/resources.md).

**Trigger.** The disk for bases of the crew's lowest host hangs, for reads as well as syncs. Hosts bypass the page cache, so a disk that hangs does both. Newcomers do not have the bundle yet, as after `session create --app DIR` or any upgrade.

**Harm.** Two newcomers had their bases at once, and could build no copy for 60 s, although the source and the other follower had the bundle. The source set meanwhile, and the client was refused as `unreachable` for over 20 s.

**Cause.** `find` in `crates/host/src/bundles.rs` asks the peers one at a time, and `Projection::build` lists them by number, whether or not they drain. The donor's worker hangs in `send_bundle`, while its pump answers every heartbeat with `Working`. So the fetch fails only after `longest_stall`, which is 60 s. The donor has the bundle in memory, and does not use that.

**Fix.** A peer that has sent nothing after 2 s is put off until all others have been asked. It then gets the full 60 s, in case it is only slow.

**Cost.** Each hung peer still delays a newcomer by 2 s.

**Tests.** Case `hung_disk_withholds_the_bundle` failed before the fix. Its control, in which the other follower's disk hangs, passed in all.

Found by the tester of the core.
