Open. **R1523: a recovered session that is moved every second does not reopen while its service gives no position.** That breaks promise 17. Nothing is lost, and it reopens once a source stays for 1.5 s.

- **Found by** the simulator's maintainer, with power cuts in the plans of seeds 1520230091 and 1520230424. In both, an operator asks for a move every 0.7 s on average. In the second the service is cut off. Why it gave no position in the first was not traced.
- **Cause.** Each source listens for objections for 0.5 s, and then gives the service 1 s. Only the crew's first 2 s carry over a handover (`source/confirmation.rs`).
- **Left to try.** Pass on with the fence how long the service has been asked for. Putting moves off until the confirmation would be simpler, but a source that is about to set must still leave.
- **Test.** `moves_do_not_keep_a_recovery_from_being_confirmed` is expected to fail.
