Fixed. **H914: Hosts' redials keep a narrow link full after a delay has passed.**

**Promise:** Q15, Q22. It is the rest of O190.

**Faults needed:** links between hosts of 0.4 Mbit/s with 2 s of queue, which is far below the reference links; the session needs 0.04. After a power cut, round trips are 0.8 s for 10 s.

**Harm:** 40 s after the delay has ended the session is not served. In a separate run hosts still offered 0.8 Mbit/s on each link. At 1 Mbit/s it recovered in 0.75 s. At a round trip of 0.8 s it was not served at any width that I tried.

**Cause** (by reading, unless it says otherwise): `crates/net/src/endpoint/timing.rs:8,10`: a dial every 150 ms, given up after 600 ms, with no back-off.

**Runs at 193c9407:** 5 of 5. The control (the same links, no delay) passed 5 of 5.

**Fix:** when a host's answer comes after its attempt was given up, the interval and the timeout double, up to 2.4 s and 3 s (`crates/net/src/endpoint/back_off.rs`). That ends with a connection, or 10 s after the last late answer. A back-off on silence was rejected by reading: every host that comes into reach, or whose link returns, would be connected late.

**Cost:** after such a delay, the next dial may be up to 2.4 s away.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run redials_keep_a_link_full`. Line numbers above are those of `193c9407`.
