Open. **O145: `apply` removes a site while `session create` runs there.** Both exit with 0, and the session is out of range until the site is put back. Nothing is lost.

## How it showed
Found by a tester of the commands. One host of six was down, so the survey that `apply` went by was seconds old when it made its change.

## Cause
`apply` looks for sessions that it would strand once, before the change. Nothing keeps hosts from founding one in between.

## Fix
None has been tried. A second survey after the change could name such sessions, and `status` already does. To prevent it, hosts would have to refuse foundings while a change is reserved.

## Cost
None.

## Tests
`audit/cases/run O145` is the finder's. It showed the bug in three runs of three, and missed it in two later ones. So it decides nothing.

## Attacks
None, since there is no fix.
