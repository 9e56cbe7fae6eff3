Fixed. **O11: a close told a connected headset `closed` with half of its outputs undelivered,** and deleted them.

## How it showed

Found by the independent review of `171906a`.

A headset on a link of 1 Mbit/s was downloading 3 MB. The case is `audit/cases/closing/close_loses_outputs.py`.

## Cause

The close waited until the client had its outputs, and behind a terminal the client is the terminal. It also waited only for clients that this source had heard in the last 600 ms.

## Fix

Each of the terminal's pings carries the last output written before it, so a pong shows what has arrived. Until every output has arrived or been confirmed, the terminal's hello says
that it is still forwarding, and the close waits. Waiting for confirmations alone would have stalled the close on any client that confirms late or never.

A client that is owed outputs and falls silent, or that a new source has not heard yet, is waited for until it would count as away (`source/collectors.rs`).

## Cost

One field in a hello. A close takes up to 600 ms longer if a headset does not confirm, and 2 s longer if a client has just left with outputs unconfirmed.

## Tests

`a_close_waits_until_outputs_have_reached_the_headset_and_not_just_its_terminal`, in `crates/cli/tests/operator/terminal.rs`, saw the close exit with 0 without the fix. The story
`a_close_waits_for_a_client_that_is_silent_for_a_moment` found the session closed already. In the first case, the headset now has 301 of 301 outputs.

## Attacks

Three attacks made a close delete outputs that a connected client was waiting for.

- A headset that confirms nothing during a long download was dropped by its terminal after 10 s, because every ping waited behind the outputs. It had 150 of 300. The terminal now also pings after each 32 KiB
  (`audit/cases/run close_loses_outputs`).
- A pause of the whole crew counted as the client's silence (`a_close_does_not_take_a_pause_of_its_hosts_for_a_clients_silence`, with 0 of 48 outputs).
- So did a gap in coverage (`a_close_does_not_take_a_gap_in_coverage_for_a_clients_silence`, which found it closed). Silence now counts only while the source can serve.
  So a session that is out of range and owes outputs closes only once it is in range again, or by force.

A client that had gone for good with outputs owed held up no close, whether the session was suspended, its source was killed or restarted, or the power was cut
(`a_client_that_has_gone_for_good_holds_up_no_close_through_any_fault`). By reading, it did so for as long as the source's copy was paused for overload, although such a source still sends outputs.
Silence now counts then too. That has no test, since a host never pauses its only copy and the stories have one session.
