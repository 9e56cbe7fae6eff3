Fixed. **O135: a session's only client was ended as `fell_behind` for connecting again five times,** although it confirmed all that it got. This was a hole in the fix of [O104](o104-command-outruns-its-client.md).

## How it showed
Found by a tester of the clients. A command printed 64 MiB to a link of 4 Mbit/s whose connection was reset once a second. The client got 29 of 1,024 outputs.

## Cause
Turns waited only for clients with a channel. One that connects again has only a claim until that is committed, and each such gap let through another 2 to 5 MiB.

## Fix
Turns wait for a client with a claim as they do for one that is confirming, as long as no other client keeps up.
At first a nearly full session waited for it in any case, so a client that confirmed nothing and connected again every 2 s stopped all turns.

## Cost
None known. A claim is logged without a turn, so the wait ends by itself.

## Tests
`audit/cases/run O135` is the finder's, and failed without the fix. `every_turn_waits_for_the_only_client_while_it_connects_again` has the rule.
`a_nearly_full_session_does_not_wait_for_a_claim_while_another_client_keeps_up` failed with the first fix.

## Attacks
A tester killed the terminal for 3 s during a command's reply of 1,600 outputs. The client got all of them.
Another had a client confirm nothing and connect again every 2 s. As the only client, it held up neither a close nor a second client for more than 2 s.
In a nearly full session, another client had no input acknowledged in 32 s. With the mend it has about five a second, as before the fix, which is [O148](o148-reconnections-hold-a-full-session.md).
