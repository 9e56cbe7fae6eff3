Open. **R1210: after an accepted loss an effect is applied twice, and the next plain power cut stops the session for good.**

- **Promise.** 5, effects once, and 17, ordinary faults need nobody. `resume --without-service` tells the operator: "New effects may reuse keys that the outside service has seen, and it will not apply those."
- **Trigger.** An app makes one effect, on a timer. The hosts' disks go back to before it, and the stations catch that. The service's position answers 503, so the operator runs `resume --accept-loss --without-service`. Later the hosts restart, with no disk harmed.
- **Harm.** The timer fires again, and the service applies the same effect under `SESSION/1` and `SESSION/1/GENERATION`. That is the opposite of the risk that the operator accepted. The service then counts one effect more than the log. So the next recovery is `disputed`, and `resume --accept-loss --without-service` exits with 2.
- **Cause.** The fix for R903 gives a new key to every effect that is made after a recovery. The warning in `commands/session/resume.rs`, the comparison with the service's position, and `unwaived_service` in `source/confirmation.rs` still assume that one number is one key.
- **Runs.** Both functions failed in 3 of 3, and the control passed in 3 of 3. Both pass on the build from before that fix.

**Fixed so far.** A recovery that is resumed with `--without-service` logs no new generation, so keys are reused, as the operator is told. Every other recovery still logs one, as [R903](r903-effect-key-is-used-again.md) needs.

**Cost.** After that option a different effect can get a used key, as it could before R903 was fixed. The crew records that a loss was accepted, but not with which options. So if the source changes between the two entries of a confirmation, its successor keeps the keys after any `--accept-loss`.

**Still open.** Both harms remain in two forms, in which the session cannot know the lost effect's key:

- The lost part of the log had a recovery of its own, before the effect (`a_recovery_is_lost_too`, which is marked). Stations know that generation, but not its first effect.
- The stations go back with the hosts and the service gives no position, so nobody sees the loss. This is by reading. R903 demands a new key there, for an effect that differs.

A digest of the effect in its key, in place of the generation, would tell a repeated effect from a different one in both forms. It would change every key, and has not been tried.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run R1210`, and the story `a_lost_effect_keeps_its_key_if_an_operator_does_without_the_sink_whenever_the_source_is_lost`.
