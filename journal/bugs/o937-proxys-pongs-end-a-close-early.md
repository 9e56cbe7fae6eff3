Partly fixed. **O937: a pong that was not the headset's answer ended a close before the headset had its outputs.**
A close still cannot tell whether a headset that never confirms, behind a proxy, has its outputs. Keeping them until it confirms would fail every such close, so that is left by decision.

## How it showed
A tester put a slow headset behind a proxy that answers pings. `close` succeeded when the headset had 5 of 202 outputs. It reconnected at 151, and was told `discarded`.
A check against RFC 6455 found that a client's heartbeat, a pong that answers no ping, also ended the wait.

## Cause
The terminal took the first 8 bytes of any pong for the number of an output that had arrived. But pings may be answered at each hop, and pongs need not answer any.

## Fix
Pings begin with a tag, and a pong without it is ignored. A close goes by the headset's confirmations, and pongs count only once it has had outputs to confirm for 5 s and has confirmed none (`terminal/src/arrivals.rs`).

That left a headset which confirms nothing, behind such a proxy. Pongs now only let the terminal pass on `closed`, behind the outputs. It goes on holding up the close (`Forwarding::Unconfirmed`)
until its Close frame is answered or the connection ends. A repeated confirmation, which the library sends while a large output arrives, also counts as confirming, for up to 33 s.

## A proxy that also answers the Close frame
Such a proxy sends the terminal the very bytes that a headset would which has all its outputs and confirms none. The first needs the close to wait, and the second needs it to end.
That was taken for a limit of the fault model. But only the *command* must end. The outputs need not be deleted with it.

- A headset can promise to confirm (`confirms` in `open`), as the JavaScript client and the lab's do. Pongs then count only after its unconfirmed outputs have had the time that they take at 16 kbit/s.
- Whoever leaves outputs unconfirmed, the terminal keeps its client for that time (`kept_outputs.rs`). Its hellos say `Forwarding::MayReturn`, which lets the close go on and keeps the closed session. `session close` names the client.
- A host keeps one hello for each token. In the first version the kept client's, sent on the same tick, drowned those of the headset that had returned. They now give way to any other process's.
  It still took that one's answers, which go to whoever spoke last. So it stops at the first that it overhears.

| Not chosen | Why |
|---|---|
| The close itself waits that long for every headset | One that follows the older manual and never confirms would hold up a close of 3 MB for 10 minutes, on any link |
| A promise is awaited for ever | Behind a proxy that answers pings, a headset that has gone would hold up the close for good (T1442) |
| A headset that breaks its promise counts as silent | Its outputs would be kept for only 10 s, although a slow proxy looks the same |

At first the keeping ended if the terminal was killed. It is now in the log ([O1984](o1984-station-restart-drops-kept-outputs.md)).
Also considered: end the connection with `unavailable`, and take the next `open` for proof. But a client may resume from its last confirmation, and would then download the same outputs for ever.

## Cost
A close waits for each headset's last confirmation. If that never comes, it waits for 5 s, or 38 s while an older one is repeated, and then for the closing handshake.
A peer that answers the last ping, and neither answers the Close frame nor hangs up, holds it up for as long as its unconfirmed outputs take at 16 kbit/s, and at most 10 minutes (T1442).

## Tests
`audit/cases/run proxys_pongs_end_a_close_early heartbeat_ends_a_download`, and those in `arrivals.rs`. `and_the_proxy_answers_the_close_frame` demanded that the command wait, which no rule can give a headset that has promised nothing. It now demands that the outputs are kept and that the command says so.
`and_the_headset_has_promised_to_confirm` has the former demand.
The client of `and_the_headset_confirms_nothing` now hangs up once it is told `closed`. Before, it stopped reading and kept its socket open, which is the peer that "Cost" describes.
