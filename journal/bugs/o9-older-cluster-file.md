Fixed. **O9: with an older cluster file, a restore landed over the wrong site, and a drain missed a new cell.** Both reported success.

## How it showed

Found by the independent review of `171906a`.

The cases are `audit/cases/saves/restore_at_wrong_site.py` and `drain_misses_new_cell.py`.

## Cause

`restore` looked the site's number up before it had caught up with the hosts, and used it afterwards. `host drain` never caught up. Nor did `deploy`, nor `token` when given a whole id.

## Fix

All four learn the hosts' configuration first. Catching up also sets aside any edits to the operator's own file, since they are not in force.
`token` must work with no host in reach, so it asks eight for at most 500 ms, and otherwise goes by its file.

## Cost

`host drain` and `deploy` first ask every host for its status. `token` can take half a second longer.

## Tests

In `crates/cli/tests/operator/commands.rs`, `a_restore_with_an_older_cluster_file_lands_over_the_originals_site` found the session over `east` without the fix.
`commands_with_an_older_cluster_file_cover_a_cell_that_has_been_added` found the source unmoved, and in another run a token for the wrong cell. Both first cases pass.

## Attacks

Both first cases were run again, and the bug did not show. With the hosts frozen for a second, `token` went by an old file and named the wrong cell
(`a_token_waits_for_hosts_that_are_slow_to_say_that_its_cluster_file_is_old`). It now asks the hosts over a site first, and if none of eight answers in 500 ms, up to 128 for 3 s.
With no host in reach it still goes by its file, as its help says, and takes 3.5 s. This fix was then only read, and nothing was found.
