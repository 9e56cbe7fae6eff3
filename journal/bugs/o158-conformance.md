Fixed. **O158: the HTTP server, the WebSocket handshake and WASI departed from their standards.** The key without quotes is now [O176](o176-key-without-quotes.md).

## Cause
Each had been tried only with this project's own clients.

## Fix
- HTTP: `HEAD` works wherever `GET` does, a 405 has `Allow`, and a 426 has `Upgrade`. A long head gets 431 and a long body 413, and the rest is read so that no reset loses the answer.
- WebSocket: `tungstenite` checks the handshake. Unknown types and fields are ignored.
- WASI: descriptors 0 to 3 can be closed, a poll of a bad descriptor fails with `EBADF`, and a path leads only through directories. A revision on the tape keeps earlier turns as they ran.

Left alone: a request without `Host` is served, since simple health probes send none, and answers have no `Date`. The WASI results were not compared with a running Wasmtime.

## Cost
A WebSocket client must send `Sec-WebSocket-Version: 13`, as every library does.

## Tests
`crates/http/tests`, `health_answers_head_and_names_its_methods`, `a_request_that_cannot_be_served_is_told_what_would_be`, `unknown_types_and_fields_are_ignored`, and in the membrane `a_standard_stream_can_be_closed_and_stays_closed_across_a_move`, `a_path_leads_only_through_directories` and `a_poll_of_a_descriptor_that_is_not_open_fails`.
