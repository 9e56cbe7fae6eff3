Fixed. **O2777: a closing session called a rejected effect again, after a later one, from old disks beside emptied stations.**

- **Cause.** A log that had run its last turn needed no mark, since no turn can have followed it. But answers and rejections can.
- **Fix.** It needs none only if it also has no effect or call left to send.
- **Cost.** Such a close waits for an operator if its crew is recovered and a station has lost its record.
- **Tests.** `old_disks_repeat_a_rejected_effect:of_a_closing_session_whose_stations_are_emptied`, and the story `a_closing_session_calls_nothing_from_a_log_that_no_station_can_vouch_for`.

Found by a model that followed up the known leads. See [the decision](../what-outlasts-a-lost-log.md).
