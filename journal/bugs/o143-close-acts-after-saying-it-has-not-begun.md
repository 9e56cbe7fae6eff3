Fixed. **O143: `close` said that a session had not begun to close, and the session then closed and was deleted by itself.**

## How it showed
Found by a tester of the commands, who ran `close` just after the hosts had been cut off from each other for 10 s.

## Cause
The source had logged the close without committing it, and that log won afterwards. The command went only by the session's state.

## Fix
Once the command has asked a source, it says that the session may still close by itself. A request that has been logged cannot be taken back.
A reader noticed that a second command, which finds no source, knows nothing of the first. Its message now allows for that.

## Cost
None.

## Tests
`closes_after_saying_it_has_not_begun`, in `audit/cases/closing/failed_close_acts_later.py`, is the finder's, and failed without the fix.
`second_command_allows_for_the_first` failed with the first fix.

## Attacks
A tester ran two closes while the hosts were cut off from each other. With the first fix, the second said that the session had not begun to close, and in two runs of four it then closed by itself.
`--wait 0s` said that it may still close, and it did stop.
