# Sizing a run

`statite plan` prices the forecast's copies process by process, and adds them up under the layout that the lab would really use. A number of machines is enough when 95% of copies' time is spent on one that is at most 70% busy.

## The problem

The first runs of 150 sessions [were sized from one host's needs](fleet.md#the-runs). That left out the lab, the logs' own disk, and the other hosts on the same machine, and all three ran out.

## The prices

They are in `crates/lab/src/sizing/costs.rs`. [Some have been refitted since](#checked-on-runs-with-cells). As first fitted, the plan over what was measured was:

| Run | Hosts' cores | Mean memory | Peak memory | Peak disk | The lab's cores |
|---|---|---|---|---|---|
| [`fleet-24`](../docs/results/fleet-24/report.json), 16 machines | 0.98 | 1.14 | 1.04 | 1.16 | 1.04 |
| [`fleet-150`](../docs/results/fleet-150/report.json), 48 machines, one cell | 1.15 | 1.04 | 1.01 | 0.99 | 1.10 |
| Half the farm with 64 MiB, at `2a20481`, on a busy machine | 1.20 | 0.91 | **0.72** | 0.97 | 1.16 |
| 36 sessions of 16 MiB and 200 inputs a second in 3 cells, on 8 labs of one busy machine | 0.94 | 0.92 | 0.84 | **0.66** | **1.90** |

The prices were fitted to these runs, so this is no independent test, and the first three are of the host as it was at `2a20481` or before. The peak of memory in the third came while a dozen copies were starved and seeded again.
The last has faults, which the plan leaves out, and sessions so small that fixed costs rule.

- A process's rounds cost less the more sessions share them, so they are priced by a curve that levels off, then at 0.8 cores. The first version fed it inputs, and gave 0.37 for the last run. What wakes a process is a batch.
- A log takes 65 bytes for each input besides the payload. The plan used to count 32, and so found the fleet's links less full than they are: with the true figure, and bases of 70% of the state and not 65, 16 successors are late where 3 were.
- A slow host sleeps, so it takes no more cores. The plan used to divide by its speed.

## Checked on runs with cells

Each prediction was written down first, and each scenario then ran once, on as many machines of 8 cores as the plan asked for. [The verdicts](fleet.md#with-cells) were failures.
The busiest machine's figures are the most that any machine with hosts reached. Its cores are over 10 s. Its memory, disks and busy cores are the kernel's figures, read every 2 s.

| | [`fleet-24`](../docs/results/fleet-24-cells/report.json) in 2 cells, 6 machines: measured | Planned, over that | After the refit | [`fleet-150`](../docs/results/fleet-150-cells/report.json) for 10 minutes, 43 machines: measured | Planned, over that |
|---|---|---|---|---|---|
| Hosts' cores | 13.5 | 1.17 | 1.01 | 78.0 | 1.03 |
| The lab's cores | 6.1 | **1.27** | 1.01 | 43.0 | 1.09 |
| Mean memory, GiB | 74.7 | 1.04 | 1.04 | 178 | 1.07 |
| Peak memory, GiB | 83.5 | 1.02 | 1.02 | 263 | 0.97 |
| Peak disk, GiB | 31.3 | 1.08 | 1.08 | 235 | 0.97 |
| Busiest machine: hosts' cores | 4.1 | 1.10 | 0.96 | 4.1 | 1.04 |
| Memory, GiB | 10.6 | **1.70** | 0.90 | 8.5 | 0.81 |
| Logs, GiB | 4.8 | 0.89 | 0.89 | 4.3 | 0.88 |
| Bases and the pool of files, GiB | 4.3 | 0.87 | 0.87 | 5.0 | 0.83 |
| Busy cores, p95 | 5.2 | 1.00 | 1.09 | 5.3 | 0.95 |

**The last column is the independent check**: it uses the prices as refitted to `fleet-24`, and nothing was changed afterwards. Its totals lack the machine whose power was cut, which is about 3% of them.
The plan weights its p95 by copies, and the measured one is by time. All machines had the same make of processor, and some lost over a core to their neighbours.

What the refit changed:

- A process's rounds level off at 0.62 cores. A relay takes 5 µs an input and not 6, and a machine's lab 0.3 cores and not 0.5.
- **The plan had a machine's busy cores right by two errors that cancelled.** It priced hosts and the lab too high, and left out about a core that the machine spends outside them. I put that down to disks and the network, and it is now 35% of the hosts' time.
  So cheaper prices led to more machines, and not fewer.
- The plan counted the program's 13.6 MiB once for each process, as a report's sum of resident sizes does. A machine holds it once. With 640 processes on each, that was 8.5 GiB too much. Totals still count it as a report does.

The busiest machine is planned too low in memory and on both disks, by up to a fifth, which is more than the 15% that the plan keeps free. It leaves out faults, and the pool, which gives its space back when a disk is short.

[The run of 600](fleet-600.md#the-plan-against-the-run) was a second independent check. Cores were planned 6 to 11% too high, and memory a quarter too low.

**Enough machines is not the same as a short pause.** Both runs served every input, and both paused about 60 ms at p95. `fleet-24` once paused 20 ms on 16 machines. How idle a machine must be for 10 ms is not known.

## How many machines

The first rule was that no machine is ever over 70% busy. It asked for 290 machines of 8 cores, which would have been nearly idle on average, because a run never makes quite the choices that the layout foresaw.
Before that, bases counted towards the peak, and no number was enough; but that work gives way to clients.

With the first prices, below is the share of copies' time on a machine over 70% busy, for `fleet.toml` with 18 machines as the ground. The layout was made from one forecast and judged by another.

| Layout made from | Cells | 130 machines | 150 | 180 |
|---|---|---|---|---|
| The very forecast that judges it, as a bound | 13 | 1.6% | 0.1% | 0.0% |
| One forecast, and as much again spread over the hosts near each site. **Chosen** | 13 | 19.6% | 6.5% | 1.0% |
| Three forecasts | 13 | 16.3% | 4.8% | 0.5% |
| As chosen, without keeping crews apart | 13 | 19.6% | 5.6% | 1.1% |
| As chosen | 8 | 14.9% | 3.4% | 0.4% |
| As chosen | 22 | 30.4% | 11.7% | 2.8% |

Three forecasts take three times as long at every start, for little. More cells were expected to pack better, and pack worse, since each process pays for its own rounds. So the plan takes the fewest that fit.

| On 8 cores, 32 GiB, 8 GiB of log disk and 24 GiB of other | Cells | Machines | Of those, the ground |
|---|---|---|---|
| `fleet-150` | 2 | 41 | 5 |
| `fleet-300` | 4 | 86 | 9 |
| `fleet` | 11, where 8 are needed | 207 | 17 |

Cores run out first, with the logs' disk at 4.3 GiB. Before the refit these were 37, 78 and 150 machines. In all three, bases would at times ask a pair of machines for 1.3 to 2.1 Gbit/s, and no number of machines changes that.
