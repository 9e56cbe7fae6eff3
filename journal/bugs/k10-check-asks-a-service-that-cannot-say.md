Fixed. **K10: the simulator demanded that a recovery notice effects which nothing could show it.**

## How it showed
Found by the simulator. Harsh seed 120245340 failed with "the session went back to 21@1, behind its sink", as 7200342 once had.

The session was closed and deleted. One of its five hosts had been emptied, and the other four were put back to their first backups. The old crew was recovered, and waited for a client.
An operator closed it again and accepted the loss, and it repeated an effect under its own key and with its own body. The service had applied 33, but kept no position.

## Cause
The simulator gives the service a position whenever its plan allows a rollback. It overlooked harsh storms, in which damage to former members can undo a close.

Nothing was left that knew of the later effects: that is the remainder of [R19](r19-unseen-rollback.md). The source did ask the service, and was told that it keeps no record.

## Fix
The check passes such a step only if the service keeps no position and an operator has accepted a loss, which the log must show for a recovery after the fork. No plan draws anything else than before. The service still fails any run in which a key comes again with another body.

## Cost
None.

## Tests
`only_an_operator_takes_a_session_back_behind_its_sink_and_only_if_that_keeps_no_position` tries the check's cases. The seed now passes.
`an_accepted_loss_does_not_let_a_closing_session_go_back_behind_its_service` tells the seed's story with a service that keeps its position, and passes on the earlier code too.

## Attacks
A tester read the first fix, and found that any `--accept-loss` earlier in a run, even a refused one, excused every later rollback. The log must now show it.
Another tester read that change, and found that it only narrows the excuse.
