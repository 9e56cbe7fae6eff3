Fixed. **T2704: idle sessions are never declined, and over a thousand on one host slow the others. One restart then stops half of them.** A running session's median latency rose from 7 ms with 200 to over 100 with 1,200 to 1,600, and to 400 with 2,000. After a restart at 2,000, 650 to 1,400 were still `sourceless` 40 to 50 s later. With 770, a restart and a power cut were survived.

- **Trigger.** No fault for the slowness, and one restart for the collapse.
- **Cause.** `Node::lacks_time_for` (`node/admission.rs`) and `Waiting::judge` (`node/waiting.rs`) count only turns. Each crew's heartbeats, directives and reports take about 0.1% of the live thread. Why the elections do not end was not traced, but round trips are near `LONGEST_TIMEOUT`.
- **Fix.** The live thread is *full* once rounds of over 3 ms have taken more than half of a core for 0.75 s (`host/src/live/fullness.rs`). The host then declines new sessions and reports no room, so sources look elsewhere.
- **Cost.** One reading of the thread's time after each long round. An idle session costs what it did, and a host still accepts a running session that has nowhere else to go, so a pass can overfill it.
- **Tests.** The case, `only_long_rounds_that_go_on_make_it_full`, and `a_host_whose_live_thread_is_full_takes_no_session_and_tells_sources_so`.

Found by a model, on real processes at `58693543`. The case shows only the slowness. Its form `collapse_after_a_restart` was left out, since it takes six minutes, so **no test shows the collapse**. That came in 3 runs of 3 with the median at 400 ms or more, and in neither of two at 156 and 254.

    audit/cases/run T2704
