Fixed. **R1522: one slow voter can make a session reopen later than 5 s after a power cut,** however small its state is. Nothing is lost, and no operator is needed.

- **Found by** the simulator's maintainer, once its power cuts had hosts of speed 0.2 again.
- **How it showed.** With a power cut in the plan of seed 1520020328, a voter that had been too slow for the load was chosen to replay first. A voter that needed 0.8 s did not begin for 4 s.
- **Cause.** `source/rebuild.rs` lets one member load at a time, chosen by its window and its base. Another begins only after `LOAD_WITHIN`. A member that cannot keep up also saves no base, so it has more to replay.
- **Fix.** The others wait only half as long again as the replay that a member which kept up can have: 1.5 s for a small state. From 45 MiB on that is still 4 s, so large sessions load no more copies at once than before.
  Once-failed seeds 7098431 and 7044513 met this bug when other changes drew their timing anew.
- **Cost.** If many small sessions each take over 1.5 s because their hosts are busy, all their members then replay at once. That was not measured.
- **Test.** `one_slow_voter_does_not_delay_a_reopening`. It is a story, since what a seed does changes with the protocol.
