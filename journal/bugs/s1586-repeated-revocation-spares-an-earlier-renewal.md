Fixed. **S1586: if `193c9407` revoked a token, revoking it again succeeds and leaves its renewals working.**

- **Promise.** Revoking a token also revokes the others that have been issued for its client, by any release (changing-a-cluster.md, CHANGELOG.md).
- **Trigger.** `193c9407` revokes a token, which spares its renewal (O1007). After the upgrade the operator runs `revoke credential` on the same file, to get the fix.
- **Harm.** It exits with 0, and changes nothing. The renewal is still served.
- **Cause.** `fingerprints` in `revoke.rs` adds nothing for a token that is revoked already, so as to spare its replacement. It cannot tell an earlier release's renewal from that release's replacement, so this may be intended. But neither the command nor the manual says so.
- **Runs.** Case `repeated_revocation_spares_an_earlier_renewal` failed in 3 of 3 runs, and its control passed in all. The case shows only that the renewal is not refused. With the real `193c9407`, it was served.

Found by the tester of the operator's tools.

## Fix
Revoking a token's file always revokes the first fingerprint of its client's series, which ends all that client's tokens of earlier releases.

## Cost
A replacement from before that repeat ends too, as it would have at a first revocation.

## Test
`audit/cases/run S1586`, which failed without the fix.
