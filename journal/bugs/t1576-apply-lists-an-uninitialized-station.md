Open. **T1576: `apply` lists a station that is not initialised, and the next power cut stops its whole site.**

- **Promise.** Promise 17.
- **Trigger.** `keys station farm/3`, a start on an empty directory, and an `apply` that adds it to `book.stations`. The refusal of a silent station says only "start it before you list it". Later the power is cut.
- **Harm.** `apply` exits with 0, and sessions are served until the cut. After it both sound stations stay `catching-up`, and nothing is served. `status` does call the new one `uninitialized`. `add-stations` does not initialise it.
- **Cause.** `review` in `apply.rs` asks only whether an added station answers (H1411). `on_catch_up` in `station/catch_up.rs` drops the pages of a listed station that is not initialised.
- **Runs.** Case `apply_lists_an_uninitialized_station` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.
