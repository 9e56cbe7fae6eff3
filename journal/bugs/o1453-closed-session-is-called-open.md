Fixed. **O1453: a repeated `close --save` said that a closed session "is not closed", if that was deleted while the command ran.**

## How it showed
Found by the lead, in the transcript of seed 168 of [the racing commands](../racing-commands.md).

## Cause
`log_saving` looked at whether the session was closed only after finding it again, and no host had it any more.

## Fix
It goes by what it last saw.

## Cost
None.

## Test
`audit/cases/run O1453`, which fails without the fix.
