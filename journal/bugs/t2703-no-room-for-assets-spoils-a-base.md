Open. **T2703: a follower with no room for an app's assets distrusts its sound base, and is sent another every 0.7 s.** One such follower got 27 bases of 32 MiB in 20 s, while `status` exited with 0. With two, the session is `stalled`, although all disks work.

- **Trigger.** A host that is smaller or fuller than the source's, and no spare.
- **Cause.** `Finder::load_assets` in `host/src/bundles/find.rs` does not set `refused_bytes`, so the copy reports `Failed` and not `LacksMemory`. `Member::invalidate_copy` then distrusts the base, and the disk no longer counts towards an acknowledgement.
- **Suggested fix.** Report `LacksMemory`. By reading, `parts_to_store` has the same mistake for a full disk.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2703
