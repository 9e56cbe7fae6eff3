Open. **R904: A recovered crew that has set is confirmed without asking the service, and reuses effects' keys.**

**Promise:** Q64 (a recovery asks for the position, and stops if the service has more), Q26 (the service gets at least 1 s to object); so also Q3, Q5 and Q58.

**Trigger:** hosts and both stations are put back from one backup. The crew on it has set, as it has on any backup that is minutes old. Some host declines its invitation (here for its disk limit; a drain or lack of memory takes the same path), and no member is in range within about 3 s.

**Harm:** the service is up, keeps a position and answers at once, but is asked 0 times. The session serves without two acknowledged inputs. A new effect goes out under a used key, is never applied, and the app gets the old effect's 200 as its answer. "Outside it" excuses this only if no service that knows better answers. In the control the host accepts, and the session stops as `disputed`.

**Cause:** `confirm_from_afar` (crates/protocol/src/source/pipeline.rs:466, called at source/mod.rs:381) ignores `review`'s request to ask the service. `review` starts the service's second all the same (source/confirmation.rs:272), and does without it when that is over (:280). No later source asks. journal/stations.md admits that clients cannot be heard from afar; no user's page says so of the service.

**Runs:** 5 of 5; control 0 of 5.

**Fix to try:** let a crew that is out of range log only the crew's confirmation, which is all that declining hosts need. Hold `Note::Vouched`, and so turns and effects, until a source in range has asked the service and listened for clients.

Found by the tester of recovery and stations.

## Test
`audit/cases/run set_crew_never_asks_the_service`. Line numbers above are those of `193c9407`.
