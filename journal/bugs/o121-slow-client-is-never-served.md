Fixed. **O121: if an app's timers went on producing more than its only client's link could carry, that client's inputs were never run.** It was told of congestion, and nothing was lost.

## How it showed
Found by a tester of an earlier fix.

A command printed 6.4 MB a second until its next line, to a headset on 20 Mbit/s. That line was not acknowledged in 90 s.

## Cause
A client's inputs wait while it has over 4 MiB unconfirmed, and timers ran whenever it had under 16 MiB. Before [O104](o104-command-outruns-its-client.md) was fixed it was ended for good, which was worse.

## Fix
While a client that is still confirming has inputs that have not been run, and every connected client has over 4 MiB, no batch is run for timers alone. That lasts until its inputs have been run, since it sends none before it hears that the congestion is over.
So that a client which never sends them cannot stop the timers, it ends 10 s after the last time at which all were behind.

A prompt client beside one that keeps up was held at 16 MiB in the same way. Timers now wait for its inputs too, but for no more than 1 s after it was last prompt and over 4 MiB.

Other events still run, and timers never wait like this while the app holds its inputs.

## Cost
Timers are late by as long as such a client takes to get under 4 MiB, and a new source assumes that it has inputs until its first hello.

## Tests
`audit/cases/clients/slow_client_is_never_served.py` failed without the fix, and the tester's run is served with it.
`timers_wait_until_a_client_that_they_have_outrun_has_had_its_input_run` and `timers_wait_for_an_input_only_for_a_while_and_hold_up_nothing_else` fix the limits.

## Attacks
By reading, a client can still be kept over 4 MiB by what other clients' inputs, or the service's answers, go on causing.
A tester had timers send 6.4 MB a second to a headset on 20 Mbit/s. Its input was served within 7 s with no fault, across a handover and across a restart of the source, and outputs went on afterwards.

## It came back on a starved machine
`on_twenty_megabits` failed once in CI at `e2901d06`, while the hypervisor took half of the machine's time. The lead reproduced that by freezing the hosts for up to 100 ms at a time, and printed the source's decisions.

Whenever a follower has caught up again, the source runs a turn to read the clock. Each such batch also ran the due timers, which made 1 to 2 MiB of outputs. A few of those a second kept the client over 4 MiB for good.

While every client is behind, a batch for other events now runs no timer either, unless it is a step of a retry or a collection, or the app holds its inputs.
That was not enough. Timers and events take turns at going first, and the reading of the clock used up the events' turn, so a timer crowded the input out each time. Such a batch now leaves that order alone.
`beside_followers_that_keep_stalling` failed twice of twice without that. `a_timer_that_is_held_does_not_run_beside_other_events` has the rule.
