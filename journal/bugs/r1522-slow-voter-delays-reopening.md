Open. **R1522: one slow voter can make a session reopen later than 5 s after a power cut,** however small its state is. Nothing is lost, and no operator is needed.

- **Found by** the simulator's maintainer, once its power cuts had hosts of speed 0.2 again.
- **How it showed.** With a power cut in the plan of seed 1520020328, a voter that had been too slow for the load was chosen to replay first. A voter that needed 0.8 s did not begin for 4 s.
- **Cause.** `source/rebuild.rs` lets one member load at a time, chosen by its window and its base. Another begins only after `LOAD_WITHIN`. A member that cannot keep up also saves no base, so it has more to replay.
- **Left to try.** Let a second member begin as soon as the first one's replay is forecast to be slow. A shorter `LOAD_WITHIN` alone would have every large session load two copies at once after a power cut, which is what that rule prevents.
- **Test.** `one_slow_voter_does_not_delay_a_reopening` is expected to fail. It is a story, since what a seed does changes with the protocol.
