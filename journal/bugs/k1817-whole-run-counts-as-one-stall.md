Fixed. **K1817: if the median latency was over 10 ms above the floor, a whole run counted as one stall.**

- **Cause.** An input had stalled if it was 10 ms above the floor, and stalled inputs within 100 ms of each other were one stall. So `stalls_per_session_hour` fell as the service got worse. No verdict depends on it.
- **Fix.** Such a series still counts. If it has several rises of 10 ms above the usual latency, it counts once for each. The usual latency is the lowest median of the last five periods of 2 s. The count can only be higher than before.

## Options
- Measuring only from the usual latency would count fewer stalls than the promise does.
- Counting stalled inputs, or stalled time, changes what the figure means, and published ones could not be compared.
- The median of the last 2 s, which the pause uses, is raised by a long stall and then hides the next.

Reports that were published earlier have the old count. The test is `each_stall_is_counted_even_if_every_input_is_over_10_ms_above_the_floor`.
