Open. **O937: A proxy that answers pings ends a close before the headset has its outputs.**

## A proxy that answers pings ends a close before the headset has its outputs

**Promise.** Q85, Q86. sessions.md: "A headset has its outputs once they have arrived at the headset itself." terminal-protocol.md asks for a proxy, and does not say that it must pass pings on.

**Trigger.** A proxy that speaks WebSocket (here a mock) answers pings and buffers for a slow link. The session is closed. The headset, never silent, reconnects about 15 s later while still reading.

**Harm.** `close` exited with 0 when the headset had 5 of 202 outputs. It got 151 in all, and was then told `discarded`. Without the reconnection the proxy would presumably deliver the rest.

**Cause.** A pong counts as arrival (`crates/terminal/src/bridge.rs:181-184`), but pings are per hop.

**Runs.** 3 of 3. The control, whose proxy passes pings on, passed 3 of 3.

**Fix to try.** Go on waiting while a client's `confirm` is still advancing, or use a message of the protocol's own in place of the pong. At the least, document the demand on proxies.

Found by a tester who followed up others' leads.

## An unsolicited pong makes `session close` succeed before the outputs have arrived

- **Promise broken.** `sessions.md:99`: a headset has its outputs once they have arrived at the headset itself. RFC 6455, 5.5.3, allows such a pong.
- **Cause.** `crates/terminal/src/bridge.rs:181-184` reads the first 8 bytes of any pong as an output's number, and lowers it to the last one sent.
- **Repeated.** 3 of 3: the command exited with 0 when the headset had about 40 of 1,000 outputs. The headset got the rest later, so no loss was seen. The control passed 3 of 3.
- **Right result.** A pong that answers no ping of the terminal's is ignored.

Found by a check against outside specifications and public reports.

## Test
`audit/cases/run proxys_pongs_end_a_close_early heartbeat_ends_a_download`. Line numbers above are those of `193c9407`.
