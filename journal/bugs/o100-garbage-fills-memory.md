Open. **O100: once a JavaScript app's heap had been over two thirds of its memory, garbage filled the rest, and every input failed for good.** An upgrade failed too. That is fixed, except for an input that needs a large block after others have left small garbage, or a large string or array whose predecessor outlived its turn.

## How it showed
Found by a tester of the clients.

With 48 of 64 MiB live, and a cycle left by each input, input 3,525 and all later ones ran out of memory. So did input 14,776 after 60 MiB had been taken and all freed.

## Cause
QuickJS collects cycles when its heap has grown by half since the last collection, which can be beyond the limit. The turn that ran out was undone, so the next began with the same garbage.

## Fix
Near the limit, the runtime tries for a free block of a sixteenth of memory as QuickJS allocates. If there is none, QuickJS collects before half of the largest that there is has been used. A new host call, `memory_limit`, gives the limit. A turn that follows one which has kept large blocks begins with a collection if the same would not fit again, and `exportData` always does.

If the bytes of an `ArrayBuffer` or a typed array do not fit, the runtime collects and tries again. QuickJS has then just made the object, when it may collect in any case.
At other allocations it need not be in a state that its collector can walk, so those cannot do the same.

**Still open:** the first block of over a thirty-second of the limit can fail for the sake of smaller garbage, and does so until other inputs bring on a collection. No threshold can foresee it. A collection at that moment was tried, and did not help: the turn's own small blocks, which cannot be moved, probably divide the free space by then.
A string or an array can also fail if its predecessor was still live at the last collection, as after an `await`.
Left to try: a turn for a collection after each one that has run out of memory.

## Cost
A heap that leaves less than a sixteenth free is collected more often. A collection counts towards the turn in which it comes, so with a large heap and a short `turn_time` that turn can fail. The app must be built again, and then needs hosts that have `memory_limit`.

## Tests
`wasm_toolchain_garbage_does_not_fill_memory_however_much_has_been_live` failed without the fix. The tester's two runs on real hosts each passed 30,000 inputs with it.
`wasm_toolchain_garbage_of_one_large_block_makes_way_for_the_next` is a tester's app that takes a picture for each input, which the second fix left failing for good. `wasm_toolchain_garbage_of_a_large_block_that_outlives_its_turn_makes_way_for_the_next` failed without the collection for a buffer.
Expected to fail: `wasm_toolchain_garbage_of_small_blocks_makes_way_for_a_large_one` and `…_of_a_large_string_that_outlives_its_turn_makes_way_for_the_next`.

## Attacks
The test also has a heap of small objects, and one turn that makes more garbage than there is room for.

The first fix counted free bytes, and collected before a quarter of them were used. A tester freed every other buffer of a cache, which left those bytes in holes that nothing fitted, and every input failed again. The test has that heap now.
That fix also collected large heaps so often that an app with no garbage had a turn run out of time.
With the second, a try for a block that failed had a later exception put down to memory (`wasm_toolchain_garbage_that_is_collected_in_time_is_not_blamed…`).

With the second fix that cache was served, and so was the app with no garbage. But an app that leaves a buffer of 8 MiB in a cycle at each input failed every such input with 31 of 64 MiB live, and with a nearly full heap a plain `TypeError` was said to follow running out of memory.
With the collection after large blocks, a tester's picture app was served, unless it awaited a timer before it dropped each picture. That collection also did new harm: after one input that freed its large buffers at once, every turn of an app with a large heap and a `turn_time` of 150 ms ran out of time in it, until an upgrade.
Freed blocks no longer count, and that app is served. `wasm_toolchain_garbage_is_not_collected_for_large_blocks_that_were_freed` failed before.
Another tester only read that change. A collection that frees an earlier turn's block also cancels the count of this turn's, and whether the next block then always fits has not been tried.
