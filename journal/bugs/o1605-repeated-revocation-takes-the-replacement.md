Fixed. **O1605: if `193c9407` revoked a token, repeating that after the upgrade revokes its replacement.**

- **Promise.** A token that is issued after a revocation works (changing-a-cluster.md, O1007).
- **Trigger.** The earlier release revokes a token. This build issues the replacement, and `revoke credential` is repeated with the stolen file.
- **Harm.** The honest client is ended with `bad_token`, and the command does not say so.
- **Cause.** Since the fix of S1586, `fingerprints` in `cluster/revoke.rs` revokes the first of the client's series. The replacement has that one, since the earlier release revoked none of the series.
- **Runs.** It failed in 3 runs of 3, and the control passed as often. It also failed with both binaries live. It passes on the build before that fix.

Found by the tester of stations.

    audit/cases/run repeated_revocation_takes_the_replacement

## Fix
A repeat revokes a fingerprint that no token has, and which ends only the client's tokens of earlier releases (`Fingerprint::of_earlier_tokens`).

## Cost
One more hash when a token is checked. A replacement that the earlier release issued still ends, since it looks like a renewal.
