Open. **O937: a pong that was not the headset's answer ended a close before the headset had its outputs.** Both forms that were seen are fixed.
What is left needs a proxy that answers pings, and a headset that confirms nothing for 5 s while it is still reading.

## How it showed
A tester put a slow headset behind a proxy that answers pings. `close` succeeded when the headset had 5 of 202 outputs. It reconnected at 151, and was told `discarded`.
A check against RFC 6455 found that a client's heartbeat, a pong that answers no ping, also ended the wait.

## Cause
The terminal took the first 8 bytes of any pong for the number of an output that had arrived. But pings may be answered at each hop, and pongs need not answer any.

## Fix
Pings begin with a tag, and a pong without it is ignored. A close goes by the headset's confirmations, and pongs count only once it has had outputs to confirm for 5 s and has confirmed none (`terminal/src/arrivals.rs`).

Going by confirmations alone would remove the last form. But the protocol does not oblige a headset to confirm, and one that does not would then hold up every close. A new message in place of the pong would need every headset to change.

## Cost
A close waits for each headset's last confirmation, or for 5 s after the last output if that never comes.

## Tests
`audit/cases/run proxys_pongs_end_a_close_early heartbeat_ends_a_download`, and those in `arrivals.rs`. `and_the_headset_confirms_nothing` shows what is open, and is expected to fail.
