Open. **O922: With no fault and no move, the host drops the real answer and gives the app its own repeat's 409 (wrong answer).**

- **Promise:** Q61, Q62.
- **Trigger:** a call lasts over 5 s, so the host repeats it. The service tells the repeat 409 with `Retry-After`. The first request's answer is 202, or 300 and above (303, 422...), and arrives before that 409 does.
- **Harm:** the service did the work and answered 202 or 303. The app gets 409 as final, and the effect is never called again.
- **Cause:** `crates/host/src/service/requests.rs:110` discards an answer that `may_be_contradicted` while another request is open, and returns whichever comes last. `crates/protocol/src/attempts.rs:94` then ends the term's requests, so the conflict is believed.
- **Runs:** 4 of 4 with 202, and 4 of 4 with 303. Controls (a prompt 409; the answer is 201) passed 4 of 4 each. Without aiming (calls of 5 to 9 s, answers delayed by 150 ms on average, a bare 409), **13 of 380** effects that were answered 202 reached the app as 409, against 0 of 376 answered 201.
- **Fix to try:** a conflict from a request that overlapped another is never final: repeat once more when none is open. Or keep the set-aside answer and prefer it to a conflict.
- Related to conflict_in_flight_after_a_move, but within one host, and in other code.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Test
`audit/cases/run late_conflict_replaces_the_answer`. Line numbers above are those of `193c9407`.
