Fixed. **H1412: a session whose site was removed with its stations can be neither closed nor restored elsewhere.**

**Promise.** `close --force` works without a source, and a save can be restored at another site (Q89, Q96).

**Trigger.** A site's stations are gone for good. The operator takes it and them out of the cluster file with `apply --force`, and then saves its session, closes it by force and restores it at another site.

**Harm.** `close --force` is refused, and advises `cluster add-stations`, which refuses a site that the cluster lacks. `restore --original-will-never-run` is refused, and advises that close. `/health` answers 503. By the code, the only way out is to put the site back and run a station for it.

**Cause.** `session/close.rs` calls `ensure_site_has_stations` even for a site that the sky lacks. `find_owner` in `admin/src/owner.rs` makes that exception.

**Runs.** 3 of 3. It is new: with `662efd6b` both commands succeeded in 3 of 3. The control always passed.

Found by the tester of stations and commands.

## Fix
Commands need stations only at a site that is still in the sky. No other can get any, or serve.

## Cost
None.

## Test
The case failed without the fix.

    audit/cases/run removed_sites_session_is_never_closed
