Fixed. **O1259: with two clients, a JavaScript input gets its second try without a collection, and a sound input fails.**

**Promise.** Q74 and `docs/javascript.md`: a turn that runs out of memory or time is tried once more after garbage has been collected. This is what the fix of H906 rests on.

**Trigger.** No fault. A collection outlasts `turn_time`, as it does by default at the customer's size of state (H906), and several clients send inputs. The case has 60 MiB and 150 ms.

**Harm.** An input that takes milliseconds is acknowledged and failed with "a turn ran for over 150ms". Its client is told. By reading, three in a minute suspend the session.

**Cause.** In `crates/protocol/src/machine.rs`, `collection_before` collects only before the event of the *latest* attempt, and only once. But `judge` blames any event that has an attempt on another host. So if X is attempted, and the next source attempts another client's Y first, only Y gets a collection. X fails if it then runs before Y, or if garbage has built up again since Y's collection. Every event that has an attempt needs a collection just before it.

**Runs.** Every run. The same frames, sent one after the other's acknowledgement, all succeed. It also came by itself: six clients that each sent 2 frames of 1 MiB a second had one of 853 inputs fail in 70 s, after attempts by clients 0, 1 and 0.

Found by the tester of apps and connectors.

## Fix
Every event that has an attempt gets a collection just before it, unless a collection has failed since that attempt.

## Cost
One more collection for each such event.

## Test
The case failed without the fix.

    audit/cases/run js_second_try_without_a_collection
