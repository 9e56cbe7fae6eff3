Fixed. **K11: a run of the audit broke down if a client connected again and the load ended before its next output.** It was then judged as cut short.

## How it showed
Found by the check of the promises, in `audit/audit.py local OUT --plan roaming --seed 917013`.

## Cause
A chained assignment made the time of the last output a tuple.

## Fix
The two times are assigned on a line of their own.

## Cost
None.

## Tests
`audit/test_client.py` fails without the fix. The seed has been run again with the fix, and nothing was wrong or late in 143,748 inputs.

## Attacks
A tester read the change and ran its test. No demand is looser: after connecting again, a client waits a second for further outputs before it takes the load to have ended.
