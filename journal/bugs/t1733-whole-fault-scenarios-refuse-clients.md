Partly fixed. **T1733: at their full length, `faults.toml` and `station-faults.toml` refuse clients after one fault or none, and pause for 0.3 and 1 s at p95.** Every input is served in the end.

Found by the lead, in [one run of each](../cost-of-the-fixes.md#the-whole-scenarios) on a machine with nothing else on it.
A second run of each gave 39 refusals and 40 ms, and none and 15 ms.

## Cause
Partly traced. After a power cut, a backlog was served at 403 inputs a second with 4,000 offered, on idle cores. `source/pacer.rs` took jitter for a queue, and backed off to its least rate before it tolerated any.
A kill 7 s later then refused the client in 2 runs of 5 of `audit/cases/files/paced_backlog_meets_a_fault.toml`.

The refusals that were read all said `behind`. The lab itself was late in both runs: its relay dropped 958 packets in the first, and its load was up to 1.6 s late in the second.
With no faults and a faster sky, the second scenario paused for 19 ms at p95 and refused nobody. `193c9407` gave 10 ms beside it.

## Fix
The pacer now [measures jitter](../pacing-a-backlog.md#jitter-is-not-a-queue), and tolerates that much from the start. It also has [a floor](../a-backlog-always-drains.md), at which the case's backlog of 3 s lasts under 5 s whatever the delay. Neither scenario has been run at its full length since, so other causes may remain.

The case `with_jitter` once failed before that floor, with a refusal as `behind` "with no fault". The hypervisor withheld 6.6 of that run's 25 s, and stalled the machine for 424 ms. A client takes such a stall for a fault, and the lab does not.
That gets it refused only behind a backlog of over a second, so by reading the pacer had kept one, as in [T2740](t2740-wandering-delay-starves-a-backlog.md). Stopping the processes at random for 20 to 90 ms, and once for 424, did not repeat it in two runs of each build.
A stall in the seconds in which the backlog is being run can still fail the case.

## Test
`statite run scenarios/station-faults.toml` failed. It needs a whole machine for 11 minutes, so CI has only `jitter_alone_never_lets_a_backlog_grow_for_a_whole_second` and `audit/cases/run T1733`, which now pass.
