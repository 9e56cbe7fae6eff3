Fixed. **T3260: while a displaced process stays connected at a station, the process that holds its token misses outputs, and can be refused with no fault.**

- **How it showed.** Seed 30000000065 failed in CI once other changes had drawn it again. The holder had joined afresh without a station, and was refused as `Unreachable` while the session served the other client.
- **Cause.** A message that is sent ahead goes to a token, and not to a process. The displaced process's station released it, and told the source, which then never sent it plainly.
  The simulator gives it to every process with the token. A real host gives it to the one that spoke last, and the word of a release counts as speaking. So the same should happen there, for shorter spells. That was read, and not run.
- **Fix.** A station tells the source of a release only if the message names its own client's nonce. No bytes change.
- **Tests.** `what_a_station_releases_to_a_displaced_process_still_reaches_the_holder` in `crates/protocol/tests/stories/sent_ahead.rs`, and that seed. The stories' stations had given each release to every process with the token, which hid this.

Found by the simulator, and traced by a model.
