Fixed. **S1232: a token that an earlier release issued still works after another token of the same grant is revoked.**

Found by the tester of the stations' and commands' fixes, in 3 of 3 runs. It is what remains of [O1007](o1007-revoked-tokens-renewal-still-works.md).

## Cause
Each such token has a fingerprint of its own, which its renewals do not share.

## Fix
`revoke credential FILE` already revokes the first fingerprint of its client's series. From then on, a token of that client is accepted only if its fingerprint is a later one of the series (`Fingerprint::predates_revocation`). Every replacement has such a one. No format changes.

## Limits
A revocation that an earlier release made, or that was given only an old token's fingerprint, does not say whose token it was, and covers that token alone, until [it is repeated with the token's file](s1586-repeated-revocation-spares-an-earlier-renewal.md). Under an earlier release, a replacement also looks exactly like a token from before the revocation.
A program that issues tokens itself must use `ClusterKey::next_token` for a replacement.

## Test
`revoking_a_token_of_an_earlier_release_revokes_its_clients_others_and_spares_the_replacement` in `cli/tests/operator/credentials.rs`. It issues tokens with `ClusterKey::token`, as `193c9407` did.
