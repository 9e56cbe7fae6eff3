Open. **T3370: a host that joins a crew and has no memory for the copy never counts as a disk, so with two such followers the session stalls.** This is what is left of [T2703](t2703-no-room-for-assets-spoils-a-base.md), whose fix helps founders and members that have once had a copy.

- **Trigger.** Two of three hosts come back with emptied disks, and with too little memory for the app's assets. There is no spare.
- **Cause.** By reading, a new member's `Versions::unseen` is cleared only by a copy that has reached the log, and until then `base_with_bundles` is empty. A state that does not fit should do the same.
- **Not traced.** In one run the source, which had passed over the first such follower, did not invite the second host within 7 s of its restart. It is not known whether it would invite one that has room.
  In one run of five that ended, the session was `lost` and not `stalled`, as after two lost disks. Host 1 had probably not yet become a voter. The case fails in either way.
- **Suggested fix.** Read the versions from the base's ledger and the log's entries, which needs no copy, and fetch those bundles to the disk.

Found by a model, on real processes, while it made T2703's case stricter. `58693543` stalls too.

    audit/cases/run T3370
