Fixed. **R240: directories and saves of version 1 (`171906a`) did not open.** Hosts and commands refused them, and changed nothing.

## Cause
Version 2 changed most stored types, and had no conversion.

## Fix
[One migration](../one-stored-version.md) converts versions 1 to 3.

## Tests
`audit/cases/run R240` starts hosts on each release's directories, resumes its clients by their digests, and replays and restores its saves. `crates/migrate/tests/releases` cuts the power at every step.
