Fixed. **K1230: three tests failed by chance, since their set-ups raced.**

Found by CI, and by developers on busy cores. No demand, limit or load was changed, and the fixes cost nothing.

| Test | Cause | Fix |
|---|---|---|
| `a_last_frame_of_any_length…` | The cleaner could copy older entries into a new segment after the last write. The test then looked for the last entry in the wrong segment. It failed 24 of 234 runs, with ten at once on two cores, and the entry was whole each time | The set-up builds the log again in that case, and demands that the entry is always there. It passed 70 of 70 such runs |
| `status_names_a_host_that_is_behind…` | It restarted the stations on a file of version 0 while hosts of version 1 still ran. A station could learn version 1, and rightly spread it | The hosts stop first |
| `a_recovery_that_nobody_can_confirm…` | It read the reason for `unconfirmed` once, at the first instant of that state. It failed once, and the cause is from reading | It waits for the reason, as its later step does |
