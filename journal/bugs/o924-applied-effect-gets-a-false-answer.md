Open. **O924: A false 409 for an applied effect, and effects out of order.**

## A false 409 for an applied effect, and effects out of order

**Promise:** Q58 (in order), Q61. Q62 admits the 25 s.

**Faults needed:** a gateway passes a request on and answers 502 within 1 s. The request runs for 40 s. No host fails.

**Harm:** the app gets 409 for an order that is applied, and the service applies `close` before `open`. **This happens even when the service answers "in progress" with `Retry-After`,** as docs/outside-service.md asks.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/attempts.rs:25,118-122`; `may_be_running` (`:132-141`) ignores `says_running` once the doubt has run out.

**Runs at 193c9407:** two forms 5 of 5 each. The control (15 s) passed 5 of 5.

**Fix to try:** doubt for the whole 5 minutes. At the least, extend the doubt when a conflict comes within it.

Found by a review of the code and the journal, and then reproduced.

## A gateway's own retry gives the app a false 409, and effects go out of order

**Promise.** Q58 (in order), Q61. The service does what outside-service.md asks: 409 with `Retry-After` for a running key. Unlike O175, this needs no long request, and the host never sees a 502.

**Trigger.** A gateway repeats a request at a second server after a broken connection or its own timeout. No host fails.

**Harm.** The app gets 409 for an order that is applied, and the service applies `close` before `open`.

**Cause.** `may_be_running` (`crates/protocol/src/attempts.rs:132-141`) ignores `says_running` unless the host itself knows of an earlier request.

**Runs.** 3 of 3, and the control passed 3 of 3. Real nginx with `proxy_next_upstream error timeout non_idempotent` gave the false 409 in 3 of 3 for a broken connection, and 3 of 3 for a read timeout.
With nginx's default, which repeats no POST, both passed 3 of 3. Envoy was not tried.

**Fix to try.** Let an answer that says "running" start the 5 minutes of doubt by itself.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run applied_effect_gets_a_false_answer gateways_retry_gives_a_false_conflict`. Line numbers above are those of `193c9407`.
