Fixed. **O10: `cluster apply` compared a file with itself if its version was ahead.** It removed a live site without `--force`.

## How it showed

Found by the independent review of `171906a`.

An operator raised `version` by hand, or edited a version that had reached no host. The cases are `audit/cases/configuration/apply_skips_checks.py` and `apply_skips_its_checks.py`.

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

An operator whose file lacked a cell revoked something while no host answered, and later ran `revoke` or `apply`. That removed the cell under a running session and exited with 0: in both runs in which the file was ahead,
and with `revoke` in two runs of five if it was a rival of the same version. The check had asked only the processes in the operator's own address book.

`apply` and `diff` now ask those in the hosts' book. `revoke` and `authority` keep the hosts' sky and addresses whenever they differ, stranded or not, and send nothing if no host has said what is in force.
`a_file_that_is_ahead_and_lacks_a_cell_does_not_remove_it` printed `Version 3 is in force on 4 hosts` without that, and all eight runs of the attack now keep the session. This fix was then only read, and nothing was found.
