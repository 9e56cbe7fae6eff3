Fixed. **O2681: a repeated `upgrade --all` succeeds for an upgrade that no station has noted.**

Found by a model that tested `58693543` as a user.

- **How it showed.** With both stations down, the repeat skipped the session as "on that version already". After the hosts went back to backups, it reopened on the old version.
- **Cause.** The skip was judged from a survey, without the wait for a note that the single command has had since O912.
- **Fix.** Every candidate goes through the single upgrade, whose `Unchanged` counts as skipped. Sessions on the new version are candidates under any `--running`, since `--running OLD` would otherwise hide the same thing.
- **Cost.** A repeat makes a few calls for each session that is done. Those run at the full `--parallel`, and do not quicken the real upgrades.

    audit/cases/run O2681
