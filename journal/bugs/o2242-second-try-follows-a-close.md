Fixed. **O2242: an input could run after its session had begun to close.** It was logged and acknowledged like any other, so nothing was lost.

Found by reading the fix of [O2241](o2241-congested-input-loses-its-second-try.md), which brought it. No release had it.

## Cause
That fix let an input whose garbage had been collected pass every hold, where it was meant only for back pressure. A close that waits for an effect's answer holds inputs in the same way, and so does an upgrade.

## Fix
No input passes while all are held.

## Test
`audit/cases/run O2242` closes a session during the steps of a collection. It failed before the fix. An upgrade's hold has no test.
