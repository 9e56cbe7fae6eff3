Fixed. **H1961: each save of what a recovery left out had its own copy of the app's large assets.** No release had this bug.

Found by a review of the code, and then reproduced.

**Harm.** A host that returns after a recovery saves the entries that were left out, before it gives up its log. Twenty sessions that share a model of 1 GiB would write 20 GiB, which only an operator deletes.

**Fix.** Parts are hard-linked into the save. A host replaces such a file by renaming and never overwrites it, so the link outlasts the sweep. A replay could already read a linked part, and checks it against its hash.

**Cost.** Until the app is deleted, rot in a part damages the save too. A bundle of up to 64 MiB is still copied for each save.

`audit/cases/run H1961`
