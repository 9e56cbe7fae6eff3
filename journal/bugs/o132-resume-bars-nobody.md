Fixed. **O132: `session resume --accept-loss --bar N` succeeded and barred nobody** if the session was serving.

## How it showed
Found by a tester of the commands. The client was served on. A recovery can also be confirmed just before the command.

## Cause
Only the confirmation of a recovery barred clients.

## Fix
Once the session serves, the command has each client barred as `cluster revoke client` does, and fails if that is not logged. Refusing the flag was considered, but a repeat of a command that had timed out would then fail for good.

## Cost
One more call for each such client.

## Tests
`while_serving` in `audit/cases/recovery/resume_bars_nobody.py` is the finder's, and failed without the fix.

## Attacks
The case repeats the command, with a client that has never joined as well. It succeeds, and another client is still served.
A tester barred a streaming client while a move was asked for, and cut the power at once. The client was still barred, and the other was served.
