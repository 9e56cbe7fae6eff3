Fixed. **O81: a revocation that was signed while no host answered removed a site that another operator applied afterwards.** No commands overlapped.

## How it showed
Found by a tester of the fix of [O64](o64-apply-undoes-a-rivals-change.md). One operator revoked two credentials while the hosts were down, and was told to run `apply` later. Another then added a site.
The advised `apply` of the unedited file removed it.

## Cause
Each revocation took the next number, though nobody could know whether that was free. So the file outranked the hosts' version, with the sky and addresses from before it. `apply` checks such a file only for stranded sessions ([O10](o10-apply-skips-its-checks.md)).

## Fix
If an unedited file is ahead of the hosts and has revocations or keys that they lack, `apply` signs the hosts' sky and addresses over it first, and says so. A revocation already did that.

The first fix gave such a revocation no new number. That missed keys, and [S6](s6-rival-version-drops-new-key.md)'s case could no longer sign its two versions, so it was undone.

## Cost
An `apply` that changed both the sky and the revocations, and was interrupted before any host had it, loses the former when it is repeated. It says that the hosts' are kept.

## Tests
`made_while_no_host_answered` in `audit/cases/configuration/revocation_undoes_a_layout.py`, which fails without the fix.

## Attacks
A tester had the other operator revoke the same or another credential, in place of the advised `apply`, in four rounds. Every site and revocation was kept.
A file that is edited before that `apply` is refused, as it was before. The refusal blames another operator's version, though there need be none, and the revocation stays in the file.
Those attacks were on the first fix. The present one has had none.
