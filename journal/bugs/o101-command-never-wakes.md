Fixed. **O101: a command whose turn failed after a sleep or a long write stood still after `session resume`,** until a client sent something.

## How it showed
Found by a tester of the clients.

A program ticked every 0.1 s, and one tick failed for a reason that depended on the date. There was no tick in the 5 s after the resumption.

## Cause
The failed turn's event was the command's one timer, which was dropped. It was set again only for a line that was left over.

## Fix
A copy that has just been made, or has just dropped an event, wakes a command that has no timer and is not in a read. Its blocked call is made again, and a timeout starts afresh, so an input can come before a program that exits when it is idle.

Setting the timer again when it is dropped was rejected. That changes the state without a turn, so earlier logs would not replay.

## Cost
A failure whose cause lasts suspends the session again after each resumption. A program that polls with no timeout runs one idle turn after a move. An earlier build cannot replay the waking turn.

## Tests
`wasm_toolchain_a_sleep_whose_last_turn_has_failed_begins_again` failed without the fix. The tester's program ticked again on real hosts.

## Attacks
A tester's ticking program went on after its resumption, also when every host had been killed meanwhile, and no tick was skipped or repeated. A program that polls with no timeout saw no false wake at moves and restarts.
