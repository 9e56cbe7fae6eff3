Fixed. **O1452: a restore from an older save could start its copy without ever saying what that lacks.**

## How it showed
Found by the lead, with seed 45 of [the racing commands](../racing-commands.md). `session restore` was killed after 0.17 s. Its copy served without over 200 notes that the original had acknowledged, and no command had said so.

## Cause
The command reported that only at its end, after the copy had started. A repeat is refused, since the copy runs.

## Fix
It also warns on standard error before it takes the state over, as `session resume` already did on its output. The report has not changed, and still covers what the original did in between.
With `--json` there is still only the report, as for every command. A first version warned there too, and broke ten tests that read both streams as one.

## Cost
One more round of questions to hosts. A terminal shows the loss twice.

## Test
`audit/cases/run O1452`, in which the report is lost on a full device. It fails without the fix.
