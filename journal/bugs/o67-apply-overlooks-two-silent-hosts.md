Fixed. **O67: `apply` removed the site or the hosts of a session that was left only on two silent hosts.** No data was deleted.

## How it showed
Found by reading: `status` warns of unseen sessions at two silent hosts, and `apply` did at three.

## Cause
`apply` took a crew for three disks. The third may have been emptied.

## Fix
It refuses at two.

## Cost
With two hosts of a cell silent, removing a site or one of them needs `--force`.

## Tests
`two_silent_hosts_that_hold_all_that_is_left_of_a_session_keep_its_site` fails without the fix.

## Attacks
A tester left a session on two silent hosts, and `apply` refused to remove its site. Once one of the two is revoked, it no longer counts, and the site is removed. No test was changed.
