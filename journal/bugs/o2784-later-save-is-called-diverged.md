Fixed. **O2784: the build before calls a later save "diverged", and advises a flag that drops inputs.**

Found by a model that tested `58693543` as a user.

- **How it showed.** With that flag it restored 2,487 of 3,429 acknowledged inputs.
- **Cause.** An entry that could not be decoded counted as a divergence.
- **Fix.** A replay of a save stops with "run a newer build" at a crew of a later version, or at an entry that it cannot decode. No flag gets past that.
- **Cost.** A save also names its session's version, so `58693543` refuses one of version 7, and `restore` refuses it for a cluster that has not been raised.

    audit/cases/run O2784
