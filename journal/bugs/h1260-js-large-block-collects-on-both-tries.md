Fixed. **H1260: a JavaScript input that takes over half as much memory as the heap has is given a collection on both tries, so it can never succeed.**

**Promise.** `docs/javascript.md`: a turn that runs out of time is tried once more after garbage has been collected. H1172's case demands that "the input that makes the buffer must not be given a collection on both of its tries". This is a form that its fix missed.

**Trigger.** No fault. A collection outlasts `turn_time`, and one input makes a buffer of over half the heap's size. The case has H1172's app, with 80 MiB of readings, no garbage, a buffer of 48 MiB, a limit of 256 MiB and 250 ms.

**Harm.** The input fails each time that it is sent, with "a turn ran for over 250ms … (in JS_RunGC < JS_NewObjectFromShape …". Its client is told.

**Cause.** `collect` in `sdk/js/jobs.c` sets the threshold to one and a half times the heap. The second try passes that with its own buffer, so QuickJS collects again at the next object, although `statite_collect` has only just run. The threshold could be lifted for the turn that follows a collection.

**Runs.** Every run. The same buffer is made beside 130 MiB of readings.

Found by the tester of apps and connectors.

## Fix
QuickJS has no threshold during the turn that follows `statite_collect`, and gets the usual one after it. It still collects near the limit on memory.

## Cost
That one turn can grow the memory where a collection would have made room. Apps must be built again with the new `sdk/`.

## Test
The case failed without the fix.

    audit/cases/run js_large_block_collects_on_both_tries
