Fixed. **H1594: a learner that cannot compile the app is never passed over, so a drain never ends, or a session stops beside an idle, healthy host.** Nothing is lost. The fix of H1180 does not cover it.

**Promise.** A session is served while a capable host is in range (promise 11), and with a spare host any one can be drained (docs/operating.md). docs/app-interface.md expects that a host's compiler may be killed.

**Trigger.** The compiler of the host that placement prefers is killed each time, as by a kernel that is short of memory.

**Harm.** With one such host, a drain had not ended after 60 s, while another host was idle. The learner fetched about 100 bases in that time, and its `/health` answered 200. With two such hosts, nothing was served for 45 s after the source set, although a healthy host was in range.

**Cause.** Each fetch succeeds, so `Bases::on_stored` clears `failing`. The build then fails, and the member fetches another base. `Follower::cannot_get_base` in `source/follower_tracker.rs` counts only failed fetches, and voters that are stuck, so `pass_over_unseeded_hosts` never excludes a learner whose builds fail.

**Fix.** A member reports builds from its own disk that keep failing as it does failed fetches. After 5 s of them it is passed over, as in [H1180](h1180-closed-bulk-port-hides-a-live-host.md).

**Cost.** Each such host delays a handover or a drain by about 7 s, and by at least two bases.

**Tests.** Both functions of case `learner_that_cannot_compile` failed before the fix, and both controls passed in all.

Found by the tester of the core.
