Open. **O2906: `deploy --wait` calls an app "ready to run" although no host has a sound copy of one of its parts. `session create` then succeeds, and the session stays `loading`.** Both commands had the sound files.

- **Promise.** [Large assets](../../docs/manifest.md#large-assets) are checked and repaired, and `show` says what a session waits for.
- **Trigger.** The same part rots on every host of the crew. The parts of an app that is only deployed are never read, so they have until the app is swept.
- **Harm.** No data is lost. `show` and `status` say only that the source is loading, and only hosts' logs say to deploy again.
  With 12 rotten parts under a stopped crew that took three deployments, of which the first exited with 2 and the second with 1. Meanwhile `save` said that no host holds a base and the log after it, which was false (seen once).
- **Cause.** `Bundles::lacking` (`store/src/bundles.rs`) goes by the names of files, and by reads that have already failed. `HasBundle` and `PrepareBundle` read no part. `Pack::read` stops at the first part that nobody can supply, so each attempt finds only a few.
- **Fix.** Read every part for an operator's upload. Report why the last copy failed in the session's status.

Found by a model, in damaging large assets. The control deletes the part, and the deployment then replaces it.

    audit/cases/run O2906
