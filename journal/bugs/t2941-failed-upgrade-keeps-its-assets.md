Fixed. **T2941: after a failed upgrade, followers keep that version's large assets in memory, and the upgrade to the mended version cannot run.** The command only says that the session "may or may not have been upgraded".

- **Promise.** [app-interface.md](../../docs/app-interface.md#upgrades): after a failed upgrade all is as it was. [manifest.md](../../docs/manifest.md#large-assets): assets stay in memory for at most a minute after the app's last copy.
- **Trigger.** No fault. An upgrade fails in its import, and the next version has other assets. The hosts have room for either, but not for both. Repeats failed for the 100 s that they were tried. By reading it lasts up to 10 minutes.
- **Cause.** `BundleManager::prepare` in `crates/host/src/bundles.rs` puts the program in `Dependencies::prepared`. Only running the upgrade takes it out, and followers never run one that fails.
  So `Program::forget_large_assets` takes it to be in use, until `sweep_if_due` drops it. The next version would replace it, but only once it has been loaded. With a short `keep_unused_bundles`, and so frequent sweeps, the case passes.
  By reading, a member that joins after a successful upgrade keeps the program in the same way once the session has left.
- **Fix.** `BundleManager::drop_unwanted` drops a prepared version as soon as its session's member wants another, or none, or has left. That replaces the sweep's rule. Followers still do not report why they cannot prepare a version.
- **Cost.** A follower that replays an upgrade after it is committed gets the program from the cache, and reads the bundle again.

Found by a model, by reading the code, and shown on real processes.

    audit/cases/run T2941
