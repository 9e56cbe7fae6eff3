Fixed. **O100: once a JavaScript app's heap had been over two thirds of its memory, garbage filled the rest, and every input failed for good.** An upgrade failed too.

## How it showed
Found by a tester of the clients.

With 48 of 64 MiB live, and a cycle left by each input, input 3,525 and all later ones ran out of memory. So did input 14,776 after 60 MiB had been taken and all freed.

## Cause
QuickJS collects cycles when its heap has grown by half since the last collection, which can be beyond the limit. The turn that ran out was undone, so the next began with the same garbage.

## Fix
The runtime counts what QuickJS has taken, and has it collect before a quarter of the remaining room is used. A new host call, `memory_limit`, gives the limit. `exportData` begins with a collection.

Collecting when an allocation fails was rejected, since QuickJS is not then in a state that its collector can walk.

## Cost
A heap of over a third of the limit is collected more often. The app must be built again, and then needs hosts that have `memory_limit`.

## Tests
`wasm_toolchain_garbage_does_not_fill_memory_however_much_has_been_live` failed without the fix. The tester's two runs on real hosts each passed 30,000 inputs with it.

## Attacks
The test also has a heap of small objects, and one turn that makes more garbage than there is room for. One allocation of over three quarters of the remaining room can still fail for the sake of garbage.
