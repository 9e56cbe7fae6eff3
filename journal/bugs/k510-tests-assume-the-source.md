Fixed. **K510: tests assumed who the source was, or that a host answers within a second.** They failed now and then on a busy machine.

## Cause
Since [timeouts were fitted](../fitting-timeouts.md) and [hosts are judged by their service](../limping-hosts.md), a term can end at any instant.

| Test | What happened | Now |
|---|---|---|
| `a_draining_host_stops_once_no_crew_needs_it` | The first source was the interpreter. It left as too slow at the log's 34th entry, for a host that compiles. The test then drained the host that it had seen first | It judges the fence of the very term in which it drained the source |
| `a_source_that_slows_down_is_left` | By reading: it waited for a host that might have been deposed, and an election can come before the fence | The same. Before, any fence for slowness would do |
| `metrics_and_health_follow_what_a_host_does` | By reading: it read the metrics of a host that had once been the source | It reads both pages within one term |
| `a_session_survives_a_move…` | It moved to the interpreter, which at a load of 200 never kept up. A source rightly does not hand over to such a host | Its turns are a tenth as long, as in the other test that moves to the interpreter |
| `so_is_a_bundle_that_rots_or_vanishes` | Its session ended before the first effect, and the check of answers demands one | Every such session waits for an effect |
| `the_old_key_cannot_rid_a_host…` | The host's log shows it stalled for most of five seconds, and a call gives up after one. The answer was not kept, so that is an inference | It calls until the host answers |

If an election ends the term first, the first two begin again with the next source, five times at most. A fence with the wrong cause fails them at once.

The product was right in each. One report changed: a source that drains and also limps now gives the drain as its cause, as it already did for a complaint.

Much of the stalling was CI's own doing. [ci-time.md](../ci-time.md#who-gets-a-core) has that.

## Left alone
These still need processor time. They failed only at loads of 200 and more, without CI's scheduling weight.
- The operator's tests that allow no refusal. Two in `credentials.rs` also demand an unchanged term or source, and cannot tell a stall from the fault that they look for.
- `a_restore_waits_for_the_originals_cell…`, whose save has 10 s to be logged while the app may still be compiling.
- Tests of hosts in which the interpreter must keep up with 500 inputs a second.
