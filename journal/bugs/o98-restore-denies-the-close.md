Fixed. **O98: once every tombstone of a closed session was a copy, `restore` said that no host had seen it closed.** It advised closing it, which could not help.

## How it showed
Found by reading. In the test, each of the last voters loses its disk in turn, and gets a copy of the tombstone from the others.

## Cause
A copy has no vote on the state's next owner, and was left out of the explanation too.

## Fix
The refusal says that the session is closed, and that the records of who has had its state since are lost. It still needs `--original-will-never-run`, since those may have named a restored session.

## Cost
None.

## Tests
`a_restore_gives_the_true_reason_once_every_tombstone_is_a_copy` printed "no host here can serve it or saw it closed" without the fix.

## Attacks
A tester emptied each voter's disk in turn. The refusal gave the true reason, and the flag then restored the session. No test was changed.
