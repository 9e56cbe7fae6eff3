Fixed. **O1007: a revoked token's renewal still worked.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost, so the present case was written from the title.

## Cause
`revoke credential` promises to cover renewals, and does so by a fingerprint that `keys renew` copies. A token is renewed by `statite token`, which never sees the old one, and gave each a fingerprint of its own.

## Fix
A client's tokens share a fingerprint: the first in a series, derived from the session and the client, that has not been revoked. So a revocation covers all that were issued before it, and none after it. Hosts and the configuration's format are unchanged.

## Cost
A replacement must be issued after the revocation, by a command that has heard of it. Tokens that an earlier release issued keep their own fingerprints, so each of those has to be revoked by itself, or its client has to be.

## Test
`audit/cases/run O1007`.
