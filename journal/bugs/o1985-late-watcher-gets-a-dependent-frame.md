Fixed. **O1985: a watcher that first joins between two key frames is given dependent frames, which it cannot decode.** The first has number 1, and none is said to be missed.

- **Trigger.** No fault. An expert joins a session whose video is already running.
- **Cause.** A client's transient outputs are numbered from its joining. `client/transients.rs` takes a dependent one if its number follows the last, which holds for 1.
- **Fix.** A dependent output also needs an earlier one to have arrived.

The existing cases start the expert before the video. Found by starting them in the other order.

    audit/cases/run O1985
