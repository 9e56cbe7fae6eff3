Fixed. **O100: once a JavaScript app's heap had been over two thirds of its memory, garbage filled the rest, and every input failed for good.** An upgrade failed too.

## How it showed
Found by a tester of the clients.

With 48 of 64 MiB live, and a cycle left by each input, input 3,525 and all later ones ran out of memory. So did input 14,776 after 60 MiB had been taken and all freed.

## Cause
QuickJS collects cycles when its heap has grown by half since the last collection, which can be beyond the limit. The turn that ran out was undone, so the next began with the same garbage.

## Fix
Near the limit, the runtime tries for a free block of a sixteenth of memory as QuickJS allocates. If there is none, QuickJS collects before half of the largest that there is has been used. A new host call, `memory_limit`, gives the limit. A turn that follows one which has kept large blocks begins with a collection if the same would not fit again, and `exportData` always does.

If the bytes of an `ArrayBuffer` or a typed array do not fit, the runtime collects and tries again. QuickJS has then just made the object, when it may collect in any case.
At other allocations it need not be in a state that its collector can walk, so those cannot do the same.

No threshold can foresee a large block, and a collection within the turn did not help, probably because the turn's own small blocks divide the free space by then.
So a turn that fails at the limit is undone and logged as `OutOfMemory`. The host calls `statite_collect` in a turn of its own, and tries the event once more.
Logging it as an attempt that another host must repeat would have needed no new note, but would move the session each time.

That alone still left 3 MiB failing with 4.5 free. A walk of the heap showed one free block of 2.6 MB at its end: `malloc` grows memory by the whole request, whatever is free there. When it fails, the runtime now has it take the rest of the limit in pieces, and tries again.

What remains is fragmentation. A small object that is made among the garbage and stays alive, such as a timer's callback, divides the free space, and QuickJS cannot move it. With 11 of 16 MiB live, 3 MiB then failed at the second try too.

## Cost
A heap that leaves less than a sixteenth free is collected more often. A collection counts towards the turn in which it comes, so with a large heap and a short `turn_time` that turn can fail. The app must be built again, and then needs hosts that have `memory_limit`.
The first turn to run out in 5 s costs the source its copy, as any failed turn does. An event that can never fit runs twice.

## Tests
`wasm_toolchain_garbage_does_not_fill_memory_however_much_has_been_live` failed without the fix. The tester's two runs on real hosts each passed 30,000 inputs with it.
`wasm_toolchain_garbage_of_one_large_block_makes_way_for_the_next` is a tester's app that takes a picture for each input, which the second fix left failing for good. `wasm_toolchain_garbage_of_a_large_block_that_outlives_its_turn_makes_way_for_the_next` failed without the collection for a buffer.
`cli/tests/authoring/javascript/memory.rs` has the two that were expected to fail, a timer, and an input that can never fit. `audit/cases/javascript/js_garbage_makes_way.py` has the second try on real hosts.

## Attacks
The test also has a heap of small objects, and one turn that makes more garbage than there is room for.

The first fix counted free bytes, and collected before a quarter of them were used. A tester freed every other buffer of a cache, which left those bytes in holes that nothing fitted, and every input failed again. The test has that heap now.
That fix also collected large heaps so often that an app with no garbage had a turn run out of time.
With the second, a try for a block that failed had a later exception put down to memory (`wasm_toolchain_garbage_that_is_collected_in_time_is_not_blamed…`).

With the second fix that cache was served, and so was the app with no garbage. But an app that leaves a buffer of 8 MiB in a cycle at each input failed every such input with 31 of 64 MiB live, and with a nearly full heap a plain `TypeError` was said to follow running out of memory.
With the collection after large blocks, a tester's picture app was served, unless it awaited a timer before it dropped each picture. That collection also did new harm: after one input that freed its large buffers at once, every turn of an app with a large heap and a `turn_time` of 150 ms ran out of time in it, until an upgrade.
Freed blocks no longer count, and that app is served. `wasm_toolchain_garbage_is_not_collected_for_large_blocks_that_were_freed` failed before.
Another tester only read that change. A collection that frees an earlier turn's block also cancels the count of this turn's, and whether the next block then always fits has not been tried.
