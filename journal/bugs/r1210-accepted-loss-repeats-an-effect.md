Open. **R1210: after an accepted loss an effect is applied twice, and the next plain power cut stops the session for good.**

- **Promise.** 5, effects once, and 17, ordinary faults need nobody. `resume --without-service` tells the operator: "New effects may reuse keys that the outside service has seen, and it will not apply those."
- **Trigger.** An app makes one effect, on a timer. The hosts' disks go back to before it, and the stations catch that. The service's position answers 503, so the operator runs `resume --accept-loss --without-service`. Later the hosts restart, with no disk harmed.
- **Harm.** The timer fires again, and the service applies the same effect under `SESSION/1` and `SESSION/1/GENERATION`. That is the opposite of the risk that the operator accepted. The service then counts one effect more than the log. So the next recovery is `disputed`, and `resume --accept-loss --without-service` exits with 2.
- **Cause.** The fix for R903 gives a new key to every effect that is made after a recovery. The warning in `commands/session/resume.rs`, the comparison with the service's position, and `unwaived_service` in `source/confirmation.rs` still assume that one number is one key.
- **Runs.** Both functions failed in 3 of 3, and the control passed in 3 of 3. Both pass on the build from before that fix.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run R1210`.
