Open. **S1232: a token that an earlier release issued still works after another token of the same grant is revoked.**

Found by the tester of the stations' and commands' fixes, in 3 of 3 runs. It is what remains of [O1007](o1007-revoked-tokens-renewal-still-works.md).

## Cause
Each such token has a fingerprint of its own, which its renewals do not share. Revoke each of them, or revoke the client.

## Test
It has none yet. One needs tokens from `193c9407`.
