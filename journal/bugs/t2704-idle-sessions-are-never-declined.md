Open. **T2704: idle sessions are never declined, and over a thousand on one host slow the others. One restart then stops half of them.** A running session's median latency rose from 7 ms with 200 to over 100 with 1,200 to 1,600, and to 400 with 2,000. After a restart at 2,000, 650 to 1,400 were still `sourceless` 40 to 50 s later. With 770, a restart and a power cut were survived.

- **Trigger.** No fault for the slowness, and one restart for the collapse.
- **Cause.** `Node::lacks_time_for` (`node/admission.rs`) and `Waiting::judge` (`node/waiting.rs`) count only turns. Each crew's heartbeats, directives and reports take about 0.1% of the live thread. Why the elections do not end was not traced, but round trips are near `LONGEST_TIMEOUT`.
- **Suggested fix.** Charge each replica a fixed share of the live thread, or decline sessions when its rounds are long. Slow the heartbeats of a session that has no client.

Found by a model, on real processes at `58693543`. `slow_the_others` shows the slowness. `collapse_after_a_restart` takes six minutes, and shows the collapse. That came in 3 runs of 3 with the median at 400 ms or more, and in neither of two at 156 and 254.

    audit/cases/run T2704
