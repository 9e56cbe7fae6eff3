Fixed. **H1255: an app that loops on an answer is never suspended if the service's answers differ. The session moves every second, and repeats the call each time.**

**Promise.** Q72 and Q73: a failed answer suspends the session, and a turn that runs out of time has failed once it has done so on two hosts. Q105: `status` fails if a session needs an operator.

**Trigger.** No fault. The handler of an answer outlasts `turn_time`, and the service's answer to a repeat differs by a byte, as when it has the time or a request's id. Such a service does not repeat its answer as `docs/outside-service.md` asks, but `docs/promises.md` allows for one that ignores the key, and says only that it gets effects at least once. A call that only reads has no other need for keys.

**Harm.** It was still going on after 30 s: 30 moves and 31 calls for one effect, with a core busy throughout. The session is `serving`, `status` exits with 0, and no client is refused. Inputs are still acknowledged. By reading, no later answer can reach the app, since answers come in order.

**Cause.** `Machine::judge` in `crates/protocol/src/machine.rs` matches an earlier attempt by its subject and by `contents(event)`. The failed attempt's answer is not run again from the log. The next source asks the service, gets other bytes, and takes its own failure for a first attempt. It could be given the logged answer, or attempts at one effect could be bounded whatever their bytes.

**Runs.** Every run. With equal answers the session is suspended after two calls.

Found by the tester of apps and connectors.

    audit/cases/run changing_answer_never_fails

## Fix
From the second attempt on, every answer to one effect counts as the same event. So the session is suspended after three calls, and keeps the last answer. There is no cost.
