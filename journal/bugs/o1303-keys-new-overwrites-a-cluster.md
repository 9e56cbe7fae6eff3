Fixed. **O1303: `keys new` overwrote a cluster's file and credentials once its key had been moved away.**

A tester noticed it, and left it as a lead.

## Cause
It looked only for `cluster.key`, which operators are told to keep apart.

## Fix
It also refuses a directory that has `cluster.toml` or any credential.

## Test
`audit/cases/run O1303`.
