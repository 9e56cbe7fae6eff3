Open. **K8: the lab's relay can fall behind, and the verdict blames the hosts.** Its lateness is only a figure in the report.

## How it showed
Found by the independent review of `171906a`.

In one run of 18 sessions under faults, the relay's two live threads were 34 ms late at p99 and dropped 31,571 packets, with nearly half of the cores
idle. With `lab.live_threads=6` it was 0.3 ms late and dropped none, and the control's p95 fell from 125 to 19 ms. That is one run of each.

## Cause
`crates/lab/src/cores.rs` gives the relay too few threads for some loads, and nothing in the verdict looks at how late it was.

## Fix
None has been made. Left to do: report a run in which the relay was late as one that tested no promise about time, and size the relay for the loads
that the lab accepts.

## Cost
None.

## Tests
`audit/cases/run lab_falls_behind` stops the lab for 50 ms in every 250, and is expected to fail. At `171906a` the relay was 50 ms late at p99, and
the verdict named only promises 8 and 9. No test shows that the relay has too few threads, which needs a quiet machine.

## Attacks
None yet.
