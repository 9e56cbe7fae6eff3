Fixed. **O1480: in a session that an import's step had suspended, `resume --drop-event` dropped the kept event behind that step.**

The step then failed again. It came with the fix of [O1426](o1426-dropped-event-runs-anyway.md), whose tester found it by reading.

## Cause
The source asked only whether an event was kept, and not whether that was what had failed.

## Fix
The flag is refused if a step has failed since.

## Cost
The kept event can be dropped only after another upgrade.

## Test
`audit/cases/run O1480`.
