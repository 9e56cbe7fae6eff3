Fixed. **R23: in a sky of several shells, no recovery ever ended.** It waited for hosts that no link leads to, so every power cut needed an operator.

## How it showed
Found by a tester of an earlier fix.

By a case that was aimed at [R1's fix](r1-former-crew-forks-a-session.md), which brought it in.

## Cause
The census asked every host near the site, whether or not a path joins it to the crew.

## Fix
It leaves out the other islands of links. A session is never placed on them.

## Cost
None.

## Tests
`a_recovery_does_not_wait_for_another_shell`, and `beside_hosts_that_no_link_leads_to` in `audit/cases/closing/power_cut_reopens.py`, which failed with "after the power cut the session is unconfirmed".

## Attacks
Its cases passed again. By reading, the census keeps every host that is joined to any member of the crew. Nothing else was tried.
