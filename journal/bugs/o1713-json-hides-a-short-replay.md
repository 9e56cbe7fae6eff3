Fixed. **O1713: `restore --accept-divergence --json` left out acknowledged inputs, and its report did not say so.**

**Trigger.** A turn in the save cannot be replayed, and no host can count the inputs after it.

**Cause.** Only a warning named that entry, and `--json` hid warnings.

**Fix.** The report has `stopped_by`, with the entry and the reason. It also counts [O1712](o1712-accepted-divergence-repeats-an-effect.md)'s effects, as `diverged_effects`. It costs nothing.

Found by the tester of the operator's tools. Test: `audit/cases/run O1713`.
