Fixed. **K510: tests of hosts assumed who the source was.** They failed now and then in CI, on a busy machine.

A term can end at any instant, since a host that stalls seems slow or unheard. The product was right in each of these.

| Test | What happened | Now |
|---|---|---|
| `a_draining_host_stops_once_no_crew_needs_it` | In 1 run of 144, the session moved during its first 200 outputs. The test drained the host that it had seen first | It drains a source that has just served within one term, and has not begun to hand over |
| `metrics_and_health_follow_what_a_host_does` | By reading: it read the metrics of a host that had once been the source | It reads both pages within one term |
| The two that move to a given host | By reading: a request ends with its source's term, as in [O510](o510-move-is-lost-with-its-source.md) | They ask in each term |
| `so_is_a_bundle_that_rots_or_vanishes` | Its session ended before the first effect, and the check of answers demands one | Every such session waits for an effect |

No assertion, limit or load has changed. A move that begins in the instant before the drain would still fail the first.

Commit `b38d524f` also shortens one test's turns, repeats a call that timed out, and disturbs a source again if an election came before its fence. Those make tests easier to pass, and are left out.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. `move_to` was not, since asking again could hide a move to the wrong host. It now fails if a fence that an operator asked for goes to any other.
