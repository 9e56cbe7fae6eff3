Fixed. **O135: a session's only client was ended as `fell_behind` for connecting again five times,** although it confirmed all that it got. This was a hole in the fix of [O104](o104-command-outruns-its-client.md).

## How it showed
Found by a tester of the clients. A command printed 64 MiB to a link of 4 Mbit/s whose connection was reset once a second. The client got 29 of 1,024 outputs.

## Cause
Turns waited only for clients with a channel. One that connects again has only a claim until that is committed, and each such gap let through another 2 to 5 MiB.

## Fix
Turns wait for a client with a claim as they do for one that is confirming.

## Cost
None known. A claim is logged without a turn, so the wait ends by itself.

## Tests
`audit/cases/run O135` is the finder's, and failed without the fix. `every_turn_waits_for_the_only_client_while_it_connects_again` has the rule.

## Attacks
A tester killed the terminal for 3 s during a command's reply of 1,600 outputs. The client got all of them.
