Fixed. **T3120: a source that limps sends its session back to a host that sets within 10 s, so the session moves twice.**

- **Trigger.** `plane-pass.toml` on a machine that is short of cores. In one run with 78 s stolen, 47 sessions went back to the plane that they had just left, 8 s before it set. They paused for up to 325 ms, and then moved again.
- **Cause.** Any host with over 5 s left was worth a move. The plane that is setting has just shed its load, so it looks best. But a host that has fled is not given the session back for 10 s, except out of need.
- **Fix.** The other host must also stay for those 10 s, unless it outlasts the source.
- **Cost.** A source that limps keeps its session for up to 5 s longer, if its only alternative is about to set. The plane pass has not been run with this.
- **Left alone.** A host's sources still leave together, since they all meet its stalls. One that has just over 10 s left still draws them.
- **Test.** `a_source_that_limps_does_not_go_to_a_host_that_sets_within_10_s_and_before_it` in `crates/protocol/tests/stories/limping.rs`.

Found by a model, in the records of timed runs.
