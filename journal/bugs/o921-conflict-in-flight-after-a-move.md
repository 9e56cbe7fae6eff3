Open. **O921: A planned move gives the app a false 409 for an effect that was applied (wrong answer).**

- **Promise:** Q62 ("A move ... during a call never gives the app a false 409"), Q61.
- **Trigger:** no fault. A call lasts over 5 s and the session moves during it. The successor repeats it, the service says 409 with `Retry-After` (as outside-service.md advises), and the first request ends while that 409 is on its way. The window is the service's answer time, 0.3 s here. The script aims at it. Without aiming (calls of 5 to 9 s, answers delayed by 150 ms on average, a bare 409, a move every 10 s), **20 of 355 effects** got a false 409, against 0 of 376 with no moves.
- **Harm:** the service applied the effect and answered 201. The app gets 409 as the final answer, and the effect is never called again.
- **Cause:** `crates/protocol/src/attempts.rs:93-98,132-141` asks whether an earlier request is open when the conflict *arrives*. By then the old source has reported that its request ended (`crates/host/src/service/requests.rs:88-97`, which throws the 201 away; `attempts.rs:217-221`).
- **Runs:** 4 of 4. Both controls (no move; the call ends between two repeats) passed 4 of 4.
- **Fix to try:** in `on_call`, note whether any other request may be running, and believe a conflict only from a request that was *sent* after all others had ended.
- **Unlike O175,** it needs no 502/503, no unusual status, and the old source stays in the crew.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Test
`audit/cases/run conflict_in_flight_after_a_move`. Line numbers above are those of `193c9407`.
