Fixed. **O104: one long reply ended a session's only client as `fell_behind`, although it confirmed each output as it came.**

## How it showed
Found by a tester of the clients.

A command wrote 48 MiB for one line, to a headset on a link of 20 Mbit/s, which got 111 of 768 outputs. A pause of the terminal for 1.2 s did the same on a fast link.

## Cause
Turns waited at 16 MiB only for a client that confirms within 1 s, so that a slow one cannot hold up the others. That applied even with no others.

## Fix
If every connected client has over 4 MiB unconfirmed, turns also wait for one that has confirmed anything in the last 10 s.

Waiting for it in any case was rejected, since one slow client would then set the pace for all. So it is still dropped at 32 MiB if another client keeps up, as the docs say.

## Cost
While all of its clients are that far behind, a session's timers and answers run at the pace of the slowest.

## Tests
`audit/cases/clients/command_outruns_its_client.py` failed without the fix. The tester's run with a paused terminal got all 400 MiB with it.
`every_turn_waits_for_a_client_that_is_far_behind_only_while_it_is_prompt` had only the slow client, so it demanded this bug. It now makes the same demands beside a client that keeps up,
and `every_turn_waits_for_the_only_client_until_it_stops_confirming` fixes the new limit.

## Attacks
A tester's reply of 60 MiB arrived whole across a fade, a move and a killed host. But a client on 20 Mbit/s whose program printed 6.4 MB a second by a timer had no further input run in 90 s, and was not refused ([O121](o121-slow-client-is-never-served.md)). The changed test makes all its old demands, so it is as strict.
