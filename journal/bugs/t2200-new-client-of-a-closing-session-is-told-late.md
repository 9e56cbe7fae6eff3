Open. **T2200: a new client of a closing session can go for over 2 s with neither service nor a refusal, if the source lags and is then lost.** Nothing is lost.

Found in 1 of 2,000 fresh seeds of the simulator whose hosts limp.

## Cause
Not traced. The client starts at 6.04 s, while the source's packets are 138 ms late. A close begins at 6.4 s, the client is told that the source is congested, and the source is lost at 6.71 s.
By reading, `client/emit.rs` counts some congested answers as service, which starts the 1.8 s before a refusal again. The oracle does not.

## Test
`statite sim --seed 45000000433` failed when this was found. It is not among the tests, since the seed drifts with each change to the protocol, and no story shows it yet.
