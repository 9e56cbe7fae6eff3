Open. **H918: An HTTP cache in front of the service makes a plain power cut `disputed`.**

- **Promise broken.** Promise 17 (ordinary faults need nobody), with a service that answers as `outside-service.md` asks.
- **Cause.** `crates/host/src/service/http.rs:213-216` asks for every session's position by a GET of one URL, with the session in a header and no `Cache-Control`. The docs ask for neither `no-store` nor `Vary`. RFC 9111 lets a cache give one session another's answer, which `source/confirmation.rs:230-235` takes for a contradiction.
- **Repeated.** 3 of 3, and the control passed 3 of 3. Also once behind Debian's Varnish 7.1 with its default rules: after one power cut, 2 of 6 sessions were `disputed`.
- **Right result.** The session reopens. The case accepts `Cache-Control: no-cache` or a URL that differs each time. Varnish is documented to ignore the former, so prefer the latter, and ask for `no-store` in the docs.

Found by a check against outside specifications and public reports.

## Test
`audit/cases/run cached_position_disputes_a_recovery`. Line numbers above are those of `193c9407`.
