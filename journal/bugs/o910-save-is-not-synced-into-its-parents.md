Fixed. **O910: `close --save` deletes a session whose save's path is not synced.**

**Promise.** Q90, and "It is durable when this succeeds" in the code.

**Trigger.** (1) `--save saves/2027/job`, where the command makes the parents. (2) The sync of the parent fails with EIO.

**Harm.** It exits with 0, prints "All that it acknowledged is saved", and closes the session for good. In (1) `saves` and its parent are never synced; in (2) the error is dropped.
**The loss itself was not shown:** that needs a real power cut. ext4 and XFS probably commit the parents along with the files, so (1) matters mostly elsewhere.

**Cause.** `crates/host/src/archive/save.rs:216`, and the recursive creation in `prepare_directory`. `last_save_of` syncs no parent either (read).

**Runs.** Each form 3 of 3. The control passed 3 of 3; in it a failing sync of the save's own directory does keep the session.

Found by a tester who followed up others' leads.

## Fix
A save syncs every directory above it on its file system, and fails if a sync does. If one cannot be opened for lack of permission, it syncs the whole file system. A repeated `close --save` that finds its save does the same.

## Cost
One sync for each part of the path.

## Test
`audit/cases/run save_is_not_synced_into_its_parents`. Line numbers above are those of `193c9407`.
