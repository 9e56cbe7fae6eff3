Fixed. **K8: the lab's relay could fall behind, and the verdict blamed the hosts.** Its lateness was only a figure in the report.

## How it showed
Found by the independent review of `171906a`.

In one run of 18 sessions under faults, the relay's two live threads were 34 ms late at p99 and dropped 31,571 packets, with nearly half of the cores
idle. With `lab.live_threads=6` it was 0.3 ms late and dropped none, and the control's p95 fell from 125 to 19 ms. That is one run of each.

## Cause
The relay's threads were counted from the clients' load alone, and nothing in the verdict looked at how late it was.

## Fix
- A relay that polls has three times as many threads, up to a fifth of the cores. That run now gets six.
- Where time is judged, a run fails if its relay was over 3 ms late at p99 or dropped a packet of its own accord, and the verdict says that the lab fell behind. The hosts are judged as before, so this excuses nothing.
- One dropped packet thus fails a run in which the hosts kept every promise. An allowance of one in 10,000 was tried, and undone because it loosened the check. No test in CI needs a timed run to pass.

## Cost
The lab polls on up to four more of 32 cores, which the hosts then lack. All of the recorded fleet runs but one would now have this failure too: their relays were 6 to 12 ms late at p99.

## Tests
`audit/cases/run lab_falls_behind` stops the lab for 50 ms in every 250. Without the fix the verdict named only promises 8 and 9. `eighteen_sessions_get_three_relay_threads_on_32_cores` has the count, which is three [now that the threads share their sockets](../relay-threads.md).

## Attacks
Only read. The new check can add a violation and remove none, and the tests that need a run to pass do not judge time.
A tester found that allowing one drop in 10,000 was not as strict, and it was undone.
