Open. **O923: A connection that breaks after the status line gives a false 409, and effects complete out of order (wrong answer).**

- **Promise:** Q58, Q61, Q62. outside-service.md#conflicts: "If its answer is lost, as with ... a broken connection ..., conflicts are doubted".
- **Trigger:** one broken TCP connection. The service sends its status early and streams the body while it works. The connection breaks in the body, the host repeats after 100 ms, and the service says 409 with `Retry-After` and "in progress".
- **Harm:** the app gets 409 for an effect that is then applied, and the next effect overtakes it: the app got `[409, 201]` and the service did `[close, open]`.
- **Cause:** `crates/host/src/service/http.rs:157` calls `gate::note_answer()` once the head has come. So the broken body (`:170`) is not `is_lost` (`requests.rs:71,109`), the protocol is told `NoneOpen`, and `attempts.rs` has no doubt.
- **Runs:** 4 of 4. Controls (no break; a break before the status) passed 4 of 4 each.
- **Fix to try:** count an answer as received only once its body has ended or been cut on purpose. Report a broken body as `Failed`.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Test
`audit/cases/run conflict_after_a_broken_body`. Line numbers above are those of `193c9407`.
