Fixed. **O10: `cluster apply` compared a file with itself if its version was ahead.** It removed a live site without `--force`.

## How it showed

An operator raised `version` by hand, or edited a version that had reached no host. The cases are `audit/cases/apply_skips_checks.py` and `apply_skips_its_checks.py`.

## Cause

Edits were set aside only if a signed version as new as the file was known. Otherwise the edited file passed for the one in force. `cluster revoke` would have signed such edits too.

## Fix

Edits are set aside whenever any signed version is known, and an edited file is not used at all while no host answers. Whether a change strands a session is judged against
the version that hosts are using (`Operator::in_force_on`), so a version that was signed and never delivered is checked too.

`revoke` and `authority` would publish such a version as well, and a revocation must not be refused. If that version would strand a session, they first sign the hosts' sky and addresses over it, and say so.

## Cost

One more round of calls in `diff` and `apply`.

## Tests

`a_file_whose_version_is_ahead_is_compared_with_what_the_hosts_have`, in `crates/cli/tests/operator/commands.rs`. Without the comparison it printed `It is the same as version 2`,
and without the last part a revocation left the site `annex` in force. Both first cases are now refused.

## Attacks

None yet.
