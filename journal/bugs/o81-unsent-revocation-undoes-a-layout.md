Fixed. **O81: a revocation that was signed while no host answered removed a site that another operator applied afterwards.** No commands overlapped.

## How it showed
Found by a tester of the fix of [O64](o64-apply-undoes-a-rivals-change.md). One operator revoked two credentials while the hosts were down, and was told to run `apply` later. Another then added a site.
The advised `apply` of the unedited file removed it.

## Cause
Each revocation took the next number, though nobody could know whether that was free. So the file outranked the hosts' version, with the sky and addresses from before it. `apply` checks such a file only for stranded sessions ([O10](o10-apply-skips-its-checks.md)).

## Fix
A revocation that reaches no host keeps the file's number. It counts under any number, and the later `apply` signs it into one version with the hosts' sky and addresses.

`authority add` and `retire` still take a number when no host answers. That is part of [O82](o82-rival-replaces-a-confirmed-layout.md).

## Cost
Such a command prints the number that the file already had.

## Tests
`made_while_no_host_answered` in `audit/cases/revocation_undoes_a_layout.py`, which fails without the fix.

## Attacks
A tester had the other operator revoke the same or another credential, in place of the advised `apply`, in four rounds. Every site and revocation was kept.
A file that is edited before that `apply` is refused, as it was before. The refusal blames another operator's version, though there need be none, and the revocation stays in the file.
