Fixed. **H1213: in a debug build, one input of over 128 KiB aborts the terminal.**

- **Promise.** Malformed packets give errors. A client that breaks a rule is told `bad_message`.
- **Trigger.** A headset sends one input of 170 kB.
- **Harm.** The terminal aborts, and every headset at it loses its connection. Stations were not tried.
- **Cause.** After `MessageTooLong`, `socket::close` reads from the WebSocket again. Tungstenite has kept the frame's header and reserved no room for it, so the `debug_assert!` in `read_in` fails. By the code, a release build only ends that connection. None was run.
- **Runs.** It failed in 3 of 3, and the control passed in 3 of 3. The build from before these fixes aborts too.

**Fix.** After that error the terminal says `bad_message`, and discards the rest of the input straight from the TCP stream. That also keeps a reset from taking the error with it. **Cost:** none.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run H1213`, and the breaches in `crates/cli/tests/headset/main.rs`.
