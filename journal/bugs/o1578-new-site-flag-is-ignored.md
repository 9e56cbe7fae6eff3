Fixed. **O1578: `station --init --new-site` succeeds and does nothing if the station has been started before, and a repeat takes the first one back.**

- **Promise.** If `create` fails at a new site, "run each station once with `--init --new-site`" (CHANGELOG.md).
- **Trigger.** The operator meets that refusal, which needs running stations, and follows the advice. Or a script runs the command twice.
- **Harm.** It prints that the directory is ready, and exits with 0. `create` is still refused.
- **Cause.** `Station::init` in `crates/station/src/lib.rs` drops the flag without a word if `was_used`, even with no record in the directory. It then deletes the file `new-site`.
- **Runs.** Case `new_site_flag_is_ignored` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
The flag now holds for any directory that has no record and no damage. On any other the command fails, and says why.
