Open. **S902: One client's corrupt record stops a healthy session.**

**Promise:** Q22, Q48, Q15. It is the price of R221.

**Faults needed:** a power cut that loses nothing. 10 s after the reopening, a client that was connected returns with one bit wrong in its count.

**Harm:** the session is `disputed`, and its colleague is not served in the 20 s watched. Without the power cut that client alone is refused, as `out_of_step`.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/source/confirmation.rs:340-355`: the seal proves a term, and not the counts.

**Runs at 193c9407:** 5 of 5. The control passed 5 of 5.

**Fix to try:** seal the counts. Or, once a rollback cannot pass the stations, refuse such a client alone if every station had a mark.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run late_client_stops_everyone`. Line numbers above are those of `193c9407`.
