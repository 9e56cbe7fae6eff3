Fixed. **O16: a live headset was ended for good as `displaced`**, by its own dead connection, or by an `open` that was itself refused.

## How it showed
Found by the independent review of `171906a`.

- While the hosts were out of reach, a headset opened at one terminal, lost that link, and opened at another. When the hosts came back, the dead connection could claim the token second, and win.
- At one terminal, any `open` with the same token ended the connection that was being served, even if the session then refused it as `out_of_step` or the token had expired.

## Cause
"The newer takes over" was in fact "the later claim takes over", and a terminal claimed for a headset that it had not heard from for seconds. It also displaced on `open`, before the session had said anything.

## Fix
- A terminal displaces a holder only once its headset has answered a ping that names that holder's generation. A headset that has gone elsewhere never answers. Until then the connection sends
  no hellos, so it does not disturb the holder.
- A served connection is ended only when a newer one has had `moved`. One that is still waiting gives way with `unavailable`, which may be retried.

The first version took a repeat of the `Displaced` answer, while it waited for the ping, as being outbid, and gave up for good. `killing_the_terminal_loses_nothing…` caught that. A client that waits now reads nothing.

Ordering connections by their age was rejected. A terminal that was stalled reads an old `open` late, and would take it for the newest.

Two connections that are both alive and both wait for the hosts can still be served in either order. One of them is served, and the other is told by a committed claim.

## Cost
Taking over a token costs one more round trip to the headset, and the answer queues behind the inputs that it is sending again. A client must echo a ping's payload, as WebSocket libraries do.

## Tests
- `a_connection_that_its_headset_has_left_displaces_nobody`. Without the fix the abandoned connection got `moved`.
- `a_connection_is_displaced_at_its_own_terminal_only_by_one_that_the_session_serves`. Without the fix: "Connection closed normally".
- `the_terminal_says_why_it_turns_a_client_away` used to demand the bug. It now demands that the first connection is still served.
- The first cases, run again: `stale_connection_displaces`, 0 of 8; `misfit_open_displaces`, 0 of 2.

## Attacks
Both first cases were run again, and the bug did not show. The pongs that O11 uses were read together with these: a pong from before a rival was known does not name it, and one that names an older generation displaces nobody.
