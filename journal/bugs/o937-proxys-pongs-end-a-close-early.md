Partly fixed. **O937: a pong that was not the headset's answer ended a close before the headset had its outputs.** All three forms that were seen are fixed.
What is left needs a proxy that answers both pings and Close frames, and a headset that sends no `confirm` for 5 s while it is still reading.

## How it showed
A tester put a slow headset behind a proxy that answers pings. `close` succeeded when the headset had 5 of 202 outputs. It reconnected at 151, and was told `discarded`.
A check against RFC 6455 found that a client's heartbeat, a pong that answers no ping, also ended the wait.

## Cause
The terminal took the first 8 bytes of any pong for the number of an output that had arrived. But pings may be answered at each hop, and pongs need not answer any.

## Fix
Pings begin with a tag, and a pong without it is ignored. A close goes by the headset's confirmations, and pongs count only once it has had outputs to confirm for 5 s and has confirmed none (`terminal/src/arrivals.rs`).

That left a headset which confirms nothing, behind such a proxy. Pongs now only let the terminal pass on `closed`, behind the outputs. It goes on holding up the close (`Forwarding::Unconfirmed`)
until its Close frame is answered or the connection ends. A repeated confirmation, which the library sends while a large output arrives, also counts as confirming, for up to 33 s.

## What cannot be fixed
This is a limit of the fault model.
The protocol does not oblige a headset to confirm, and promises one that does not that its close ends. A proxy that answers pings and the Close frame sends the terminal the very bytes that such a headset would,
while its own headset may lack outputs. The first needs the close to end, and the second needs it to wait. docs/terminal-protocol.md therefore asks for a proxy that passes bytes through.

Also considered: end the connection with `unavailable`, and take the next `open` for proof. But a client may resume from its last confirmation, and would then download the same outputs for ever.

## Cost
A close waits for each headset's last confirmation. If that never comes, it waits for 5 s, or 38 s while an older one is repeated, and then for the closing handshake.
A peer that answers the last ping, and neither answers the Close frame nor hangs up, holds it up for as long as its unconfirmed outputs take at 16 kbit/s, and at most 10 minutes (T1442).

## Tests
`audit/cases/run proxys_pongs_end_a_close_early heartbeat_ends_a_download`, and those in `arrivals.rs`. `and_the_proxy_answers_the_close_frame` shows what is left, and is expected to fail.
The client of `and_the_headset_confirms_nothing` now hangs up once it is told `closed`. Before, it stopped reading and kept its socket open, which is the peer that "Cost" describes.
