Open. **O1623: a JavaScript input that fits in memory runs out of it if its first try ran out of time.**

- **Promise.** docs/javascript.md: the second try collects if memory is short. H1260's fix lifts the threshold "only for that turn".
- **Trigger.** A first try runs out of time, which the case arranges by the wall clock. The turn makes 40 MiB of small cyclic garbage and then one string of 30 MiB, under the default limit.
- **Harm.** A sound input fails. And after an input has failed on both tries, the next has no threshold either: the state of an app that keeps nothing grew to 42 MiB, and memory never shrinks.
- **Cause.** `statite_collect` in `sdk/js/runtime.c` lifts the threshold, and `heap_realloc` cannot collect for a string that does not fit. `end_second_try` is undone with a turn that fails. The fix of H1260 brought both in.
- **Runs.** Every run. Both cases pass with the SDK from before that fix.

Found by the tester of the fixes to apps and effects.

    audit/cases/run js_second_try_keeps_its_garbage

Its case is not in CI yet. The commit "Keep the next fixes and their cases" has it among its parents.
