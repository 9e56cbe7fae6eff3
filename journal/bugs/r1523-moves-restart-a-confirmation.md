Fixed. **R1523: a recovered session that is moved every second does not reopen while its service gives no position.** That breaks promise 17. Nothing is lost, and it reopens once a source stays for 1.5 s.

- **Found by** the simulator's maintainer, with power cuts in the plans of seeds 1520230091 and 1520230424. In both, an operator asks for a move every 0.7 s on average. In the second the service is cut off. Why it gave no position in the first was not traced.
- **Cause.** Each source listens for objections for 0.5 s, and then gives the service 1 s. Only the crew's first 2 s carry over a handover (`source/confirmation.rs`).
- **Fix.** After the crew's 2 s, a source puts off a planned or requested move during those waits, unless its window or the plan's last moment has come. A wait for a station or an operator does not prolong that.
- **Rejected.** Passing on how long the service has been asked. Each move discards the open question, so a slow service that could prove a rollback would never be heard.
- **Cost.** A move just after a recovery can be up to 2.5 s late. Sources that must all leave within 1.5 s still confirm nothing while the service is silent.
- **Test.** `moves_do_not_keep_a_recovery_from_being_confirmed`.
