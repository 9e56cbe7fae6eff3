Partly fixed. **O1712: `restore --accept-divergence` had the service apply an effect twice, and said that it kept the original's keys.**

**Trigger.** A source with damaged memory makes an effect of the damaged bytes. The service applies it, and the session stops before the app has the answer.

**Cause.** A key ends with a digest of its effect. The log does not hold effects, so the restore made this one by replay, with other bytes and so another key.

**Fix.** A restore finds where its replay first differs (`host/src/archive/restore.rs`). If it would call any effect from there on, it is refused before it changes anything, and says why. As for other effects in doubt, `--accept-doubtful-effects` overrides that.

**Still open.** With that flag the service can apply both. A save has neither the source's bytes nor word of whether they were sent. Leaving such effects out would lose those that never were, which is most of them.

**Cost.** A save that diverges is replayed once more. The refusal also comes when the effects' bytes were the same.

Found by the tester of the operator's tools. Test: `audit/cases/run O1712`.
