Fixed. **O3261: a JavaScript input that leaves much garbage may fail on both tries, if one collection takes about half of `turn_time`.** The client is told that it failed.

- **How it showed.** In [O1720](o1720-js-second-try-repeats-its-collections.md)'s case with a share of 0.15, two of three sound inputs ran out of 524 ms in one run of three, on a busy machine. The input needs 65 to 160 ms without collections.
- **Cause.** A second try made as many collections as fit in half of the turn, and then put the next off until garbage had a third of the free memory. That one was not counted. So a collection of 45% of the turn was made twice, and one of 55% never.
- **Fix.** `statite_collect` in `sdk/js/runtime.c` counts the one that is put off among those that fit.
- **Cost.** An app gets it only when it is built with the new SDK. An input whose garbage is over two thirds of the free memory can still need more collections than fit.
- **Test.** `wasm_toolchain_garbage_of_half_the_memory_takes_at_most_half_of_a_second_try` replays the collection with chosen readings of the clock, and counts collections with a `WeakRef`. So it does not depend on the machine's speed. The first sighting was not repeated, since it did.

Found by a model.
