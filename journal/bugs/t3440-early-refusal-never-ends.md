Open. **T3440: a large call waits until its deadline, and loses its answer's body, if the server refuses it early and ends the answer only after reading the rest.** A Node.js server sends 413 at once, reads on, and then gives its reason. The app got 413 with an empty body after 20 s, which was its deadline. With no deadline the limit is 5 minutes, and later calls wait as long.

- **Promise.** `docs/services.md`: "The app gets the status, the headers and the body."
- **Trigger.** A body that is larger than the sockets' buffers, and a status of 300 or more whose answer is not complete until the server has read the request. It takes no fault.
- **Cause.** `Connection::transmit_output` in `crates/host/src/service/connection.rs` stops writing at the status line, and leaves its side open. So the server waits for the rest of the request, and the host for the rest of the answer.
- **Brought in** by [O2721's fix](o2721-early-answer-goes-unheard.md). At `58693543` the app gets the whole answer within seconds.
- **Suggested fix.** Go on writing until the answer is complete, or has more than the app can be given. Shutting the sending side, as RFC 9112 section 9.5 says, would end the wait but not bring the body.

Found by a model, on real processes.

    audit/cases/run T3440

That case is in `66629047` and a fix in `5453bae1`. Both have yet to pass through a full run of CI and be merged.
