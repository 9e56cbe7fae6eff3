Fixed. **R2903: after a power cut, an input is acknowledged while only one disk could rebuild the session, and is lost with that disk.**

- **Promise.** 4, and [protocol.md](../../docs/protocol.md): an acknowledgement leaves only once "two voters' disks can each rebuild the session that far". [R5](r5-only-the-source-has-a-base.md) admits that damage which nobody has read counts as a sound disk, and no page does.
- **Trigger.** The bases of two members are damaged while the crew is down. The third disk is lost soon after the session has reopened.
- **Harm.** Nothing can be served or saved. If the two bases are deleted instead, the input waits for a repair, and the same loss costs nothing.
- **Cause.** `Member::base_with_bundles` (`member/mod.rs`) goes by `Bases::held`, which includes bases that nobody has read since the start. `source/rebuild.rs` then tells followers not to load until the clients' backlog has been served, so that backlog is always acknowledged on unread bases.
  Large assets are counted in the same way. With other parts rotten on each host, an input was acknowledged before any follower had read them (seen once).
- **Fix.** A member that has rejoined from its disk says that it can rebuild the session only once it has read its base and its bundle, with the assets. Building a copy does that.
  One that waits to load, or has no memory, has them read without a copy (`member/disk_check.rs`, `host/src/base_checker.rs`). A damaged base is then fetched again, and a damaged bundle ends the wait, since loading replaces it.
- **Cost.** After a power cut each host reads and hashes all its bases at once, on one thread. [The design](../reading-before-counting.md) has the times.

Found by a model, in damaging large assets.

The story is `a_base_that_has_not_been_read_since_a_restart_is_not_the_second_disk`. No test damages the assets of a member that waits.

    audit/cases/run R2903

**A seed that failed on the way.** With this fix, seed 30000000090 took another course, and failed with "call 26 has no result". Its trace shows a true 422 that each source doubted anew.
That was a first form of [O2760](o2760-lost-successor-believes-a-202.md)'s fix, which also doubted rejections after an election, and has since been narrowed to a 202.
