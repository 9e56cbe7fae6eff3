Fixed. **O1432: a JavaScript turn's second try has no collections, so a sound input fails every time and suspends the session.**

- **Promise.** docs/javascript.md: a turn that runs out of memory is tried once more after garbage has been collected.
- **Trigger.** No fault. An app holds 54 of its 64 MiB for a while, and drops that. A turn then makes 20 cyclic objects of 6 MiB, one at a time. It ran in 7 MiB before.
- **Harm.** The input fails for memory with next to no live data. So does each repeat, and the third suspends the session.
- **Cause,** from reading. Since 0e81696d, `collect` in sdk/js/jobs.c sets the threshold to `SIZE_MAX` for the whole second try, and `collect_in_time` keeps room only for a sixteenth of memory. The failed turn is undone, so `turns` does not advance, and each repeat has no threshold either.
- **Runs.** It failed 3 of 3, and its control passed each time. It is a regression: `662efd6b`, with its own SDK, passed 3 of 3.

Found by the tester of effects and apps.

## Fix
The change for [H1260](h1260-js-large-block-collects-on-both-tries.md) was undone.

## Cost
H1260 is open again.

## Test
The case failed without the fix.

    audit/cases/run js_second_try_never_collects
