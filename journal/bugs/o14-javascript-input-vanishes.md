Fixed. **O14: JavaScript at its memory limit dropped an acknowledged input.** No failure was reported.

## How it showed
Found by the independent review of `171906a`.

`js_input_vanishes_at_memory_limit.py` fills small sessions until one has acknowledged more inputs than it has answered or failed.

## Cause
QuickJS ignores a failure to allocate a promise's job. The handler, or its rest after an `await`, was dropped, and the turn ended well.

## Fix
`sdk/js/runtime.c` gives QuickJS an allocator that fails the turn when memory runs out. That covers every other place where QuickJS ignores such a failure, and QuickJS stays unmodified.

## Cost
An app can no longer catch "out of memory". It must be built again to get the fix.

## Tests
`no_input_vanishes_at_the_memory_limit`, in `cli/tests/authoring/javascript.rs`, wakes a thousand promises while memory is full. Without the fix the turn ended well with no reply: `Ok("")`.
A first test, which filled memory with inputs of many sizes as the script does, passed without the fix and was dropped.

## Attacks
The first script was run on a release build: in 80 sessions, every input was answered or reported as failed. Running out of memory after an `await` is [O19](o19-javascript-handler-fails-after-waiting.md).
