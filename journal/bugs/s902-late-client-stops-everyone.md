Outside the fault model. **S902: One client's corrupt record stops a healthy session.** It is fixed for the headset's library. For other clients the session cannot tell.

**Promise:** Q22, Q48, Q15. It is the price of R221.

**Faults needed:** a power cut that loses nothing. 10 s after the reopening, a client that was connected returns with one bit wrong in its count.

**Harm:** the session is `disputed`, and its colleague is not served in the 20 s watched. Without the power cut that client alone is refused, as `out_of_step`.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/source/confirmation.rs:340-355`: the seal proves a term, and not the counts.

**Runs at 193c9407:** 5 of 5. The control passed 5 of 5.

**Fix.** Only the client can know that its record is damaged. The library's `Position` now has a checksum, and one that fails it is presented without its seal, so that client is refused alone.
docs/terminal-protocol.md asks other clients to do the same. A page that edits a `Position`'s counts loses its seal too.

**Why the session cannot do it.** This is a limit of the fault model. Take two histories. In one, a client had input 1 acknowledged, and a bit turns its count into 3. In the other, it had inputs 2 and 3 acknowledged too, which made no outputs,
and then every host and both stations were put back to before them. Every disk, and the client's `open`, has the same bytes in both. The second must stop (R221, promise 7), so the first does.

- Refusing the client alone when every station has a mark would serve the second history from older state, and tell nobody.
- A seal over the counts would need clients to keep a new value with each acknowledgement. Those written for earlier releases keep only the seal of `moved`, and a client that can be changed can as well keep a checksum.

Found by a review of the code and the journal, and then reproduced.

## Test
"a position that was damaged in storage presents no seal", in `headset/test/client.test.js`. `audit/cases/run late_client_stops_everyone` has a client with no checksum, and is expected to fail. Line numbers above are those of `193c9407`.
