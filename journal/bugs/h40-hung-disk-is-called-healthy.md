Open. **H40: `/health` answers 200 while the host's disk hangs.** Nothing is lost, and [sessions move away](h38-source-stays-on-a-hung-disk.md) by themselves.

## How it showed
Found by a tester of the core, with the file system under a host's log frozen.

## Cause
A disk counts as failing only once a call has returned an error.

## Fix
None has been tried. The host already knows when a write of its log has waited for 2 s, and could report that.

## Cost
None.

## Tests
`audit/cases/run H40` is expected to fail.

## Attacks
None, since there is no fix.
