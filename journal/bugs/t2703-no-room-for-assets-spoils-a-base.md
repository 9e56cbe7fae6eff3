Fixed. **T2703: a follower with no room for an app's assets distrusts its sound base, and is sent another every 0.7 s.** One such follower got 27 bases of 32 MiB in 20 s, while `status` exited with 0. With two, the session is `stalled`, although all disks work.

- **Trigger.** A host that is smaller or fuller than the source's, and no spare.
- **Cause.** `Finder::load_assets` in `host/src/bundles/find.rs` does not set `refused_bytes`, so the copy reports `Failed` and not `LacksMemory`. `Member::invalidate_copy` then distrusts the base, and the disk no longer counts towards an acknowledgement.
- **Fix.** The copy reports `LacksMemory`, after the assets have been put on the disk, since that goes on counting towards acknowledgements. So does a copy for which the machine itself has no memory, in a replay or while it reads a base.
- **Left alone.** A disk with no room for the assets still gets its base distrusted. That disk cannot rebuild the session, so it must not count.
- **Cost.** None.
- **Tests.** The case. Since T2700's fix the small hosts decline the session, so it now lowers their limits afterwards.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2703
