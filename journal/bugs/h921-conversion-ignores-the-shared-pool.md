Open. **H921: A conversion on a full disk does not free the shared pool.**

**Promise.** Q131. formats.md: the host exits only if there is no room "even without drafts and `.scrap` files".

**Trigger.** `share_file_pool = true`, directories of version 3, and a disk that filled while hosts were stopped. The case plants the pool's file, under the name that bf8c219 would give it.

**Harm.** The host does not start, with 100 MiB of deleted data in `scrapyard`. It says that it lacks room. Nothing is lost.

**Cause.** `crates/migrate/src/directories.rs:18` frees only the two directories.

**Runs.** 3 of 3. The control (a pool of its own) passed 3 of 3.

**Fix to try.** Also free `FilePool::shared_by` of each, if the pool is shared.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run conversion_ignores_the_shared_pool`. Line numbers above are those of `193c9407`.
