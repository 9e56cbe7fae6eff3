Fixed. **R1210: after an accepted loss an effect is applied twice, and the next plain power cut stops the session for good.**

- **Promise.** 5, effects once, and 17, ordinary faults need nobody. `resume --without-service` tells the operator: "New effects may reuse keys that the outside service has seen, and it will not apply those."
- **Trigger.** An app makes one effect, on a timer. The hosts' disks go back to before it, and the stations catch that. The service's position answers 503, so the operator runs `resume --accept-loss --without-service`. Later the hosts restart, with no disk harmed.
- **Harm.** The timer fires again, and the service applies the same effect under `SESSION/1` and `SESSION/1/GENERATION`. That is the opposite of the risk that the operator accepted. The service then counts one effect more than the log. So the next recovery is `disputed`, and `resume --accept-loss --without-service` exits with 2.
- **Cause.** The fix for R903 gives a new key to every effect that is made after a recovery. The warning in `commands/session/resume.rs`, the comparison with the service's position, and `unwaived_service` in `source/confirmation.rs` still assume that one number is one key.
- **Runs.** Both functions failed in 3 of 3, and the control passed in 3 of 3. Both pass on the build from before that fix.

## Fix
A key ends with a digest of its effect's path and body, in place of the generation (`ledger/key_forms.rs`). It then depends on nothing that a rollback can lose.
The entry with a session's first such effect says so, and effects that earlier releases logged keep their keys.

The service still counts more effects than the log if the app makes a different one, or none. So a confirmation logs how many effects the stations had noted beyond the log, and later recoveries allow for those.

| Option | Verdict |
|---|---|
| Log no generation after `--without-service` | The first fix, now removed. A different effect got a used key. The same effect got a new one if a recovery was lost too, or nobody saw the loss |
| A digest only after the first recovery | A rollback past that recovery changes the key |
| `SESSION/NUMBER`, with the digest in another header | A service that goes by the key has [R903](r903-effect-key-is-used-again.md) again |
| A digest of all effects so far | One that differs would give new keys to repeated effects after it |

No design can keep `193c9407`'s key of two parts. After a loss that nobody sees, a host cannot know which effect had this number. It must repeat the key if that was the same effect, and must not otherwise, so the first key must depend on its effect.

## Limits
- An effect is the same only by its number and bytes. Nothing else tells a repeat from a new one.
- A lost effect that an earlier release sent had no digest, so it is applied again. `resume` says so.

## Cost
A service that parses the key meets its third part with the first effect, and no longer only after a recovery. One that goes by the whole key needs no change.
After a loss of effects has been accepted, the service's position shows a further loss only by its count.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run R1210`, and the story `a_lost_effect_keeps_its_key_if_an_operator_does_without_the_sink_whenever_the_source_is_lost`.
