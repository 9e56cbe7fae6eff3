Fixed. **O145: `apply` removed a site while `session create` ran there.** Both exited with 0, and the session was out of range until the site was put back. Nothing was lost.

## How it showed
Found by a tester of the commands. One host of six was down, so the survey that `apply` went by was seconds old when it made its change.

## Cause
`apply` looked for sessions that it would strand once, before the change. Nothing kept hosts from founding one in between.

## Fix
Once its number is reserved, `apply` tells every process what it removes: sites, sites that would have no host in range, hosts and cells (`admin/src/removal.rs`). They store that, and refuse to found or restore a session that needs any of it.
`apply` then surveys again, and a process that it could not tell counts as silent. A session needs two founders and a removal allows one silent host, so the session is either refused or seen. If it is seen, the announcement is withdrawn.

A second survey after the change could only have named the session. An announcement that expires would let an `apply` that was frozen strand one after all.

## Cost
Two more rounds of calls, only for a change that removes something, and only to processes that have answered. After an `apply` that was killed between its steps, such sessions are refused until the next `apply`. The refusal says so.
If the announcement arrives between two founders' calls, both commands can fail.

## Tests
In `audit/cases/configuration/site_removed_beside_a_creation.py`, `just_after_the_survey` and `in_a_cell_that_is_being_removed` hold `apply` up on a pipe, so they need no luck. The finder's race now decides too.
`no_session_is_founded_at_a_site_whose_removal_was_interrupted_until_apply_is_run_again` has the hosts' part, through a power cut.
