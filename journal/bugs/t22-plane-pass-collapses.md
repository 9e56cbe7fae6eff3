Open. **T22: a plane pass of 200 sessions refuses 17 to 148 of them, where `171906a` refused 0 to 8.** On a slower machine it collapsed, and 81 were never served again. No check of safety failed.

An independent review of `bf8c219` saw it in three pairs of three, in a scenario like `plane-pass.toml`. It is not traced. The log's second sync and the looser throttle are suspects, since full queues dropped many more packets.
