Fixed. **O1302: `authority retire` exited with 0 when a single host had taken the retirement.**

Noticed by reading, while other bugs were being fixed. The other hosts could go on confirming changes with the old key.

## Cause
It checked that a majority answered beforehand, and not who took its version. A repeat checked nothing.

## Fix
Both end in `confirm_retirement`. One that is not confirmed leaves an empty `cluster.toml.retiring` beside the cluster file. So a repeat sends the version again, while a `retire` with no key to retire is still refused. From another machine, `apply` confirms it.

## Test
`audit/cases/run O1302`.
