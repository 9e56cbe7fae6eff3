Fixed. **H908: With both stations' addresses and a slow way up, a headset that loses one connection is never served again (hang, then lost outputs).**

- **Promise:** Q46, Q57, Q15; `unanswered_ms` is "normally under 200 ms".
- **Trigger:** two addresses, 128 kbit/s up, an unacknowledged input of 64 KiB, and one lost connection. Hosts and stations are well.
- **Harm:** it changes station every 3.6 s (17 times in 60 s) and is never served. If the app goes on sending to it (8 Mbit/s), it is dropped for good as `fell_behind` after about 35 s, and those outputs are lost. With one address it is served within 8 s.
- **Cause:** a new connection takes over only after a pong, which waits behind the input: the window of 16 KiB lets one whole input through (`headset/src/client.ts:479-480`). Meanwhile the station sends no hellos (`crates/protocol/src/client/mod.rs:369`), yet reports that time as `unanswered_ms` (`:335`, `crates/terminal/src/bridge.rs:262`). The client takes the station to be cut off (`client.ts:274`), and starts again at the other.
- **Runs:** the hang 4 of 4, and the drop 3 of 3. Every control (no lost connection; one address) passed in every run.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Fix
Until `moved` has come, the JavaScript client holds back any input that would pass the opening window, so the pong waits behind at most 16 KiB.
A client that waits to displace another no longer counts that time in `unanswered_ms`. The two changes were tested only together.

**Cost.** On a new connection, an input of over 16 KiB waits for `moved`. On a much slower link, 16 KiB of small inputs could still delay the pong until a refusal is due. That is by reading, and untested.

## Test
`audit/cases/run station_waiting_for_a_pong_says_cut_off`. Line numbers above are those of `193c9407`.
