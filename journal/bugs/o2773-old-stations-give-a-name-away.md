Open. **O2773: `session list` hides an open session and exits with 0, and a second session gets its name.** The manual admits this, and no test showed it.

- **Trigger.** Both stations are put back to backups from before the session, while its crew is out of reach.
- **Cause.** `Operator::unheard` in `crates/admin/src/names.rs` counts hosts that have set only if records are known to be lost. Old stations do not know that.
- **Suggested fix.** None has been built. Counting those hosts whenever no station has run since they set would catch it, and make creations wait for dead hosts more often. [Keeping names on hosts](../names-and-closes-on-hosts.md) would not.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2773
