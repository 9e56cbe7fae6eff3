Fixed. **O2773: `session list` hides an open session and exits with 0, and a second session gets its name.** The manual admits this, and no test showed it.

- **Trigger.** Both stations are put back to backups from before the session, while its crew is out of reach.
- **Cause.** `Operator::unheard` in `crates/admin/src/names.rs` counts hosts that have set only if records are known to be lost. Old stations do not know that.
- **Fix.** A creation gives the name to three hosts outside the crew. While any host is silent, commands read those too, and count a session that no station knows if most of its last crew are silent. See [the decision](../names-and-closes-on-hosts.md).
- **Cost.** One more round of calls in a creation, and in a listing while a host is silent. Nothing waits for a dead host, or for a keeper's disk. It needs version 7.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2773
