Fixed. **O64: the `apply` that `pull` advised removed another operator's confirmed change.**

## How it showed
Found by a tester of the commands. An `apply` that added a site and a `revoke` signed the same version, and the first won. The loser was told to pull, and by `pull` to apply. That removed the site.

## Cause
`apply` compared only version numbers, and the loser's file has the winner's number.

## Fix
`apply` also compares signatures, and refuses a file that is, or was edited from, a rival of the version in force. The signature's line now says which version it was made for, so an edited file can be judged too.

If the file has no edits and `pull` cannot replace it yet, `apply` signs the winner with the revocations and keys of both. It does so for an older file too, which `pull` and `apply` used to send to each other.

A file whose `signature` line has been deleted is judged by its number alone, as is an edited one that an earlier build wrote.

## Cost
A comment on the signature's line, which earlier builds ignore.

## Tests
`at_once` in `audit/cases/configuration/rival_apply_undoes_the_winner.py`, `applying_the_version_that_lost_keeps_the_winners_sky_and_adds_its_own_revocations` and `a_file_from_the_version_that_lost_is_refused_with_or_without_edits`. All fail without the fix.

## Attacks
A tester found [O81](o81-unsent-revocation-undoes-a-layout.md) and [O82](o82-rival-replaces-a-confirmed-layout.md), in which the version that wins is the one that changed no site.
