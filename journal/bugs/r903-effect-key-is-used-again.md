Fixed. **R903: A new effect gets a used key, and the app the old answer.**

**Promise:** Q3, Q58, Q61, Q64.

**Faults needed:** farm/2 is down during one effect; hosts go back; farm/1's disk is replaced; that client is away. The service keeps no position, or answers 503 for 8 s, or its gateway answers **one** position request with 403.

**Harm:** the app orders `engage brake 07` and is told `done: release brake 07`. The order is never applied. A service that could have objected 3 s before the order does not stop it.

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/source/stations.rs:253` calls the log `Held`. `crates/protocol/src/source/confirmation.rs:280` gives up on the service. `crates/host/src/service/http.rs:227` takes any refusal for "keeps none".

**Runs at 193c9407:** three forms 5 of 5 each. Controls (farm/1 keeps its disk; one 503 in place of the 403) passed 5 of 5. In one separate run with both stations well, a passing 401 caused no reuse: `--accept-loss` asked for `--without-service`.

**Fix:** the entry that confirms a recovery also logs its generation, and no turn runs before that. Later effects have it in their keys: `SESSION/NUMBER/GENERATION`. The ledger, bases and restores keep the generation of each effect that may be sent again. Logs of earlier releases have no such note, so their effects keep their keys.

That let an effect be applied twice, so a digest of the effect has since replaced the generation ([R1210](r1210-accepted-loss-repeats-an-effect.md)).

The rollback itself is R901. A service that goes by `Statite-Effect` alone can still take the new effect for the old. Waiting for the service's position would not help one that keeps none.

**Cost:** a service that parses the key must accept a third part, which comes after any recovery, an upgrade's too. No key of the old form could be new, since its number is the effect's, and a recovery cannot know that it has been rolled back. The lab's service, that of the commands' tests, and the audit's two checkers all had to change. They and the simulator's service now demand that an effect always has the same key.

Found by a review of the code and the journal, and then reproduced.

With an emptied station the recovery now waits, by the fix of [R901](r901-one-station-hides-a-rollback.md).

If that station is put back with the hosts, nobody sees the rollback, but the key is new (`the_station_is_put_back_too`).

## Test
`audit/cases/run effect_key_is_used_again`. Line numbers above are those of `193c9407`.
