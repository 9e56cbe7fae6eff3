Fixed. **T3440: a large call waits until its deadline, and loses its answer's body, if the server refuses it early and ends the answer only after reading the rest.** A Node.js server sends 413 at once, reads on, and then gives its reason. The app got 413 with an empty body after 20 s, which was its deadline. With no deadline the limit is 5 minutes, and later calls wait as long.

- **Promise.** `docs/services.md`: "The app gets the status, the headers and the body."
- **Trigger.** A body that is larger than the sockets' buffers, and a status of 300 or more whose answer is not complete until the server has read the request. It takes no fault.
- **Cause.** `Connection::transmit_output` in `crates/host/src/service/connection.rs` stops writing at the status line, and leaves its side open. So the server waits for the rest of the request, and the host for the rest of the answer.
- **Brought in** by [O2721's fix](o2721-early-answer-goes-unheard.md). At `58693543` the app gets the whole answer within seconds.
- **Fix.** The body is sent until the refusal has ended, or has more than an app can be given. Writing also stops a second before the deadline, so that a refusal which never ends still gives its status.
- **Cost.** Such a refusal takes the whole upload's time, as it did at `58693543`.
- **Tests.** `the_body_is_sent_for_as_long_as_a_refusal_has_not_ended`, `a_refusal_that_never_ends_is_heard_although_the_server_reads_nothing`, and the case.

Found by a model, on real processes.

    audit/cases/run T3440
