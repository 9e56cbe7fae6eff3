Open. **H912: Two forms of `Transfer-Encoding` stop a session's effects for good (hang).**

- **Promise:** Q60, Q61. outside-service.md: "Answers anything else: gives it to the app". journal/repeated-calls.md: "no header can fail an answer".
- **Trigger:** no fault. The service answers 201 in chunks under an `HTTP/1.0` status line (faulty, but what Python's `http.server` sends if a handler chunks without setting the version). Or it answers with `Transfer-Encoding: gzip, chunked`.
- **Harm:** the applied effect is called again every second (23 times in 20 s). The app gets no answer, and no later effect is sent.
- **Cause:** `crates/host/src/service/trim.rs:151,179-186` passes both on, and `ureq` rejects the head ("unsupported response transfer-encoding"). `http.rs:156` returns that as no answer, which the limit of four broken bodies does not count. H35 mended one other form of this.
- **Runs:** 4 of 4 for each form. The control passed 4 of 4.
- **Fix to try:** always give `ureq` an HTTP/1.1 head with at most a plain `chunked`, and mark a body with another coding as cut.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Test
`audit/cases/run transfer_coding_wedges_effects`. Line numbers above are those of `193c9407`.
