Fixed. **O1581: a key, credential or token with a byte-order mark is not recognised, so the token cannot be revoked and the key can be overwritten.**

- **Promise.** `revoke credential` takes a token's file, and `write_secret` never replaces a cluster's key. The manual promises nothing about marks in these files, but cluster files, hosts' files and manifests may have one.
- **Trigger.** The file is saved as UTF-8 with a mark.
- **Harm.** Commands say that it must start with `statite1.` or `statite-key.`, as it seems to. A mistaken `--out` replaces such a key.
- **Cause.** `read_secret` and `write_secret` in `crates/cluster/src/secret.rs` parse the text with its mark.
- **Runs.** Case `secret_with_a_byte_order_mark` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
`read_text`, through which every secret is read, drops the mark.

## Cost
None.

## Test
`audit/cases/run O1581`, which failed without the fix.
