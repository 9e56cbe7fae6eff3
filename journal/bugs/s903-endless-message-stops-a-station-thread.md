Fixed. **S903: One connection's endless message stops every headset on its thread, even with an expired token (isolation).**

- **Promise:** Q50 (served or refused within 2 s), Q56 (`alive` every 500 ms), Q114 (expiry cuts connections).
- **Trigger:** after `open`, a connection begins a message and goes on with empty continuation frames. **It must outrun the station's parser: about 110 MB/s here.** So it is close to the floods that promises.md excludes. But no link is full, and whole frames of the same size, sent as fast as they go, delay the neighbour by only 0.03 s.
- **Harm:** another session's headset on the same thread got no acknowledgement and no refusal for as long as it went on (6 s). An expired token is enough, since only hosts judge expiry, and the thread never gets to ask them.
- **Cause:** `crates/terminal/src/bridge.rs:171-180` limits whole messages for each tick, but `tungstenite`'s `read` loops over fragments until the socket would block. Empty ones never reach `max_message_size`.
- **Runs:** 3 of 3 for each case. The control passed 3 of 3.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Fix
The stream beneath the WebSocket library (`crates/terminal/src/metered.rs`) says that it would block after 128 KiB in one tick. This replaces the limit on the bytes of whole messages.
The waits for `open` and for a close read through it too, so empty fragments cannot hold them past their deadlines.

**Cost.** Frames' headers now count towards a tick's bytes.

## Test
`audit/cases/run endless_message_stops_a_station_thread`. Line numbers above are those of `193c9407`.
