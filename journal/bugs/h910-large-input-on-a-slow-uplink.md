Fixed. **H910: A large input on a slow uplink never gets through, and blocks all later ones.**

- **Promise broken.** An input within the size limit, on a link that carries bytes all the time, is saved. The terminal treats that link as silent.
- **Cause.** `crates/terminal/src/bridge.rs:176-180` sets `heard_at` only for a whole message. Pongs wait behind the input, so `:252` ends the connection after 10 s. The headset sends the input again from its start. Unlike T12, it does not end.
- **Repeated.** 3 of 3: 64 KiB at 40 kbit/s was not saved after 60 s and 6 connections. The control sends two inputs of 32 KiB, and passed 3 of 3.
- **Right result.** Any bytes that are read count as hearing the headset.

Found by a check against outside specifications and public reports.

## Fix
The terminal counts bytes beneath the WebSocket library (`crates/terminal/src/metered.rs`). Any byte counts as hearing the headset.

**Cost.** A token's holder can keep its connection by sending single bytes, as it already could by sending pongs.

## Test
`audit/cases/run large_input_on_a_slow_uplink`. Line numbers above are those of `193c9407`.
