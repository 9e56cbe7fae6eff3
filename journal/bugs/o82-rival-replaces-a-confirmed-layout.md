Open. **O82: another operator's version with the same number can replace a sky or addresses that `apply` has confirmed.** Both commands exit with 0. Revocations and keys are kept, and no session's data is deleted.

## How it showed
Found by a tester of the fix of [O64](o64-apply-undoes-a-rivals-change.md). One operator revoked a credential while two of four hosts were up, and another added a site while the other two were.
Once all were up, the site was gone whenever the revocation had the higher hash. Commands that overlap can do the same.

## Cause
Nobody hands out version numbers, and the higher hash wins. A version does not say whether it changed the sky and addresses, or only carried them along.

## Fix
Only a revocation that no host has seen is fixed, as [O81](o81-unsent-revocation-undoes-a-layout.md).

These were considered, and not built:
- No revocation takes a number. But operators and their scripts tell by that number whether a host has one.
- A version names the one that last changed the sky or addresses, and that decides before the hash. It changes the signed text, and hosts of two builds would follow different winners.

Neither helps between two `apply`s. For those a majority of all hosts would have to grant each number, so a cluster with half of its hosts out of reach could not be changed.

## Cost
None.

## Tests
Expected to fail: `made_on_other_hosts` in `audit/cases/revocation_undoes_a_layout.py`.

## Attacks
None yet.
