Open. **H906: A JavaScript app short of the customer's size of state is stopped by a garbage collection that no turn can finish.**

**Promises:** Q71 (a failure "fails only that turn ... the app carries on"), Q74 and B2 (256 MB of state). manifest.md: "Time limits are there to stop endless loops". The journal's O100 says that one turn "can fail" with a short `turn_time`. No user's page or known issue has it, nor that it lasts, nor that the default is enough.

**Trigger:** no fault, on Cranelift. An app keeps small readings for 500 sensors. Each input takes about 1 ms and makes no garbage.

**Harm:** one input passes QuickJS's threshold, and the collection takes longer than `turn_time`. The turn is undone with the threshold, so each later input that keeps an object starts the same collection and fails. The session is suspended, and `resume` does not help.
- With the default `turn_time` it stopped with 168 and with 252 of 384 MiB in use, and with the limits of manifest.md's own example (256 MiB, 250 ms) at 74. The same input failed 10 times in a row, through three resumptions.
- A collection that is only just over the limit gets through after a few failures, and the next one stops the app.
- An upgrade to higher limits cures it, if the app has `exportData` and room to run it. With 252 MiB in use the export ran out of the old version's `start_time`, and with 170 of 256 MiB out of its memory, so there was no way out.

By reading, an answer whose retry meets the same collection is dropped.

**Cause:** QuickJS collects as it makes any object, and raises its threshold only afterwards (quickjs.c:1723-1725). The host does call `statite_collect` before the second attempt (crates/protocol/src/machine.rs:284-287), but that leaves the threshold as it was (sdk/js/runtime.c:482), so the attempt collects again.

**Runs:** 2 of 2 for each form. The control passed 2 of 2. The size at which it stops depends on the machine.

**Fix to try:** have `statite_collect` set the threshold to one and a half times the heap. With that change in the app's own copy of the SDK, the 250 ms case stored all 200 MiB with no failed input (one run). Each such collection still costs a failed attempt and a move, so it would be better for the runtime to ask for the collection's turn.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_collection_outlasts_every_turn`. Line numbers above are those of `193c9407`.
