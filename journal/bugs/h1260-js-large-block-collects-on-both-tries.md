Fixed. **H1260: a JavaScript input that takes over half as much memory as the heap has is given a collection on both tries, so it can never succeed.**

**Promise.** `docs/javascript.md`: a turn that runs out of time is tried once more after garbage has been collected. H1172's case demands that "the input that makes the buffer must not be given a collection on both of its tries". This is a form that its fix missed.

**Trigger.** No fault. A collection outlasts `turn_time`, and one input makes a buffer of over half the heap's size. The case has H1172's app, with 80 MiB of readings, no garbage, a buffer of 48 MiB, a limit of 256 MiB and 250 ms.

**Harm.** The input fails each time that it is sent, with "a turn ran for over 250ms … (in JS_RunGC < JS_NewObjectFromShape …". Its client is told.

**Cause.** `collect` in `sdk/js/jobs.c` sets the threshold to one and a half times the heap. The second try passes that with its own buffer, so QuickJS collects again at the next object, although `statite_collect` has only just run.

**What was tried.** Lifting the threshold for that turn passed this case, and caused [O1432](o1432-js-second-try-never-collects.md), which needs no lowered limit. So it was undone. A fix must know whether the first try lacked time or memory, and `statite_collect` was not told.

**Runs.** Every run. The same buffer is made beside 130 MiB of readings.

Found by the tester of apps and connectors.

## Fix
`statite_collect` is now told, by its payload, if the first try ran out of time. If the collection then takes over half of `turn_time`, the runtime lifts the threshold until a turn succeeds. Without that condition it gave [O1623](o1623-js-second-try-keeps-its-garbage.md). It keeps the threshold if most blocks were garbage, since the next collection is then much quicker.
The second try still collects when memory is short: near the limit, when a buffer does not fit, or when it has made several large strings or arrays and has no room for another.

## Cost
An app gets the fix only when it is built with the new SDK. A copy whose base is newer than the first try does not know why that failed, and keeps the threshold, so the input can then fail once.

## Tests
`audit/cases/run O1432` still passes.

    audit/cases/run js_large_block_collects_on_both_tries
