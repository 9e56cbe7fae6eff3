# Past runs

Every whole run up to `a591bfb`, failed ones too. [docs/results](../docs/results/README.md) has the recent ones.

Each row is one run of

    statite run scenarios/NAME.toml --out DIR

with seed 1 unless it says otherwise. `digest.py DIR` prints these figures. **No run showed a wrong answer, but [several failed a check of safety](#runs-that-failed-a-check-of-safety).**

[The latest runs on one machine](#the-latest-code) and the comparison of the host with cells to the one before come first. The rows under [One machine](#one-machine) are all older than cells. Among them, `f03329a` differs from `d226bc2` only in when a host gives its own core back. `b1e9dab` and `82c6ca8` had several writers for the log, which [proved unsafe](a-core-and-a-queue.md#frames-that-overtake). Since `7c2230f`, and again since `18ad9f3`, `bcaf44b` and `565f33d`,
[the lab has changed too](sharing-a-machine.md), in ways that favour latency. Every whole run from `b10b69a` to `c98467f` is here, but for five that were stopped early and those with timing patches in them. Shorter trials are in the journal.

All machines were virtual, and on each, all hosts shared one disk.

| | |
|---|---|
| A | 32 Intel cores, with a disk that syncs in 0.1 ms because [it seems to be only a cache](a-scrapyard.md#options). A development machine: nothing else was built or run, but files were written |
| B | 32 AMD EPYC cores and a slower disk, with nothing else of ours on it |
| C | 8 cores, with nothing else of ours on it. These differ a good deal from one to the next |

## Last run on much older code

These are the latest runs of their scenarios, but for `farm`, which has none later with plain clients. The columns are those of [the page of results](../docs/results/README.md#one-machine).

| Scenario | Commit | On | Planned handovers | Pause p50, p95 | Control p95 | Above the floor p50, p99.9 | Cost | Verdict |
|---|---|---|---|---|---|---|---|---|
| `farm`, `--duration 90s --seed 41802 --set stations.plain_share=1` | `af7a7e7` | B | 21 | 10.8, **12.8** | 7.0 | **9.63**, 16.2 | 123 | Fails |
| `crowded` | `d226bc2` | A | 127 | 5.3, 9.3 | 8.5 | 2.28, 7.3 | 173 | Passes |
| `dense`, `--duration 130s --seed 52102` | `eaeac12` | B | 71 | 17.0, **16,416** | 920 | **55**, **33,948** | 95 | Fails, with **33 refusals** and 27 late catch-ups |
| `uneven`, `--duration 90s --seed 52103` | `eaeac12` | B | 32 | 69.6, **5,872** | 975 | **692**, **67,437** | 90 | Fails, with **23 refusals** and 17 late catch-ups |
| `lossy` | `17e19f5` | B | 129 | 6.8, 14.1 | 14.6 | 6.05, 17.6 | 184 | Passes, judged against the control |
| `slow-sky` | `17e19f5` | B | 100 | 12.0, **183** | 102 | **5.91**, **16,523** | 302 | Fails, also on 25 catch-ups and two sessions that moved too often |
| `all-too-slow` | `d226bc2` | A | 0 | | 7.2 | 1.75, 4.8 | 133 | Passes |
| `short-notice` | `d226bc2` | A | 5 | 4.5, 5.5 | 8.2 | 1.77, 6.5 | 245 | Passes |
| `crossing`, `--duration 540s` | `17e19f5` | B | 69 | 8.5, **15.6** | 12.6 | 2.56, 12.0 | 116 | Fails |
| `overload` | `17e19f5` | B | 300 | 7.4, **56.9** | 16.9 | 2.94, **143** | 312 | Fails, also on five catch-ups. Overload was contained |
| `long-haul-ageing` | `b10b69a` | C | 1,320 | 5.7, 8.9 | 7.8 | 2.36, 8.4 | 187 | Fails: [link bytes grew by **19%**](long-haul.md) |

`slow-sky`'s hosts have been calibrated differently since. The farm's row is from the undisturbed pair with the longer pause, of [three](what-stations-cost.md).
`dense` and `uneven` failed the check of a complete record more often than being too short explains, and the reasons were not kept.

## Against QEMU's live migration

`benches/peers/run.py`, at `785d5cc` with `c61e1b9`, moves 256 MiB over a hop of 3.6 ms. These are medians of three, beside
XBZRLE, the best of four QEMU settings for the pause.

| Mbit/s | Pages dirtied a second | Statite: pause, total, sent | QEMU: pause, total, sent |
|---|---|---|---|
| 1,000 | 4,000 | 4.3 ms, 2.9 s, 188 MiB | 12.7 ms, 2.6 s, 294 MiB |
| 1,000 | 16,000 | 4.6 ms, 3.0 s, 196 MiB | 12.4 ms, 3.6 s, 406 MiB |
| 100 | 4,000 | 4.5 ms, 21.0 s, 209 MiB (`b7c1cb2`, another machine) | 29.5 ms, 43.7 s, 496 MiB |
| 100 | 16,000 | 5.4 ms, 21.7 s, 256 MiB | 27.5 ms, 45.4 s, 515 MiB |

Plain pre-copy never finished at 100 Mbit/s. QEMU wins in that it moves any program, costs nothing between moves, and is quicker on a fast link at the lower rate.
It ran without hardware virtualisation. [The comparison](peers.md) has the rest.

## Replaced on the page of results

The columns are those of [that page](../docs/results/README.md#one-machine).

| Scenario | Commit | On | Planned handovers | Pause p50, p95 | Control p95 | Above the floor p50, p99.9 | Cost | Verdict |
|---|---|---|---|---|---|---|---|---|
| `demo`, `--seed 52105` | `eaeac12` | B | 12 | 5.2, 5.9 | 4.4 | 2.25, 6.1 | 292 | Passes |
| `farm`, `--duration 130s --seed 95101` | `db4fd50d` | B | 24 | 4.7, 8.2 | 6.6 | **5.13**, 10.6 | 89 | Fails, also for being too short |
| `cost`, `--duration 32s --seed 95123 --set sky.speedup=2` | `db4fd50d` | B | 9 | 5.0, 7.2 | 6.3 | **4.99**, 9.8 | 61 | Fails, also for being too short |
| `baseline` | `c98467f` | A | 123 | 5.0, **10.2** | 10.8 | 2.17, 10.9 | 154 | Fails |
| `source-loss`, `--duration 66s --seed 95045` | `9bcf066d` | B | 37 | 5.3, 7.9 | 6.6 | **5.22**, 9.7 | 136 | Fails, also for being too short. All resumed within 0.50 s. An earlier, longer run paused for **56** at p95 |
| `limping`, `--seed 95050` | `9bcf066d` | B | 3 | 4.1, 5.2 | 8.6 | **5.50**, 14.6 | 87 | Fails: the slowest input took **2,187**, and 500 is allowed. No refusal |
| `faults`, `--duration 60s --seed 95046` | `f4916833` | B | 25 | 19.4, **38.0** | 27.8 | **6.07**, 42.1 | 136 | Fails, with **four unjustified refusals** and three late catch-ups. The lab's relay fell behind |
| `slow-successor` | `17e19f5` | B | 72 | 6.1, 8.3 | 4.3 | 2.60, 6.2 | 112 | Passes. Catch-up within 2.57 s |

## Recorded reports

These runs have their whole `report.json` here. The other sections also have runs of which only a digest was kept.

| Run | Commit | Machines | Inputs served | Planned handovers | Pause p95, ms | Switch p95, ms | Control p95, ms | Bare path p95, ms | Slowest resume, s | Refusals | µs per input | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [600 sessions, 15 minutes](../docs/results/fleet) | `ff89907` | 216 | All 2,456,992,881 | 4,331 | 51.1 | 35.6 | 43.4 | 31.0 | 0.57 | 4 | 108 | Fails: catch up, no hiding, pause, refusal is rare |
| [150 sessions, 15 minutes](../docs/results/fleet-150-whole) | `bb6b16e` | 50 | All 610,648,154 | 1,079 | 43.7 | 31.7 | 34.9 | 13.2 | 0.65 | 0 | 119 | Fails: catch up, no hiding, pause |
| [24 sessions, 10 minutes](../docs/results/farm) | `a591bfb` | 1 | All 57,599,793 | 121 | 42.2 | 27.6 | 34.8 |  |  | 0 | 115 | Fails: no hiding, pause |
| [200 sessions cross thin links together](../docs/results/plane-pass) | `a591bfb` | 1 | 33,183,628 of 33,263,818 | 772 | 99,791.7 | 99,787.2 | 297.0 |  | 0.06 | 321 | 200 | Fails: catch up, no hiding, pause, refusal is rare |
| [150 sessions, 10 minutes](../docs/results/fleet-150-cells) | `f83c99f` | 43 | All 407,098,154 | 711 | 58.5 | 34.0 | 45.2 |  | 0.74 | 1 | 119 | Fails: catch up, complete record, no hiding, **one emitter**, pause, refusal is rare |
| [24 sessions in two cells](../docs/results/fleet-24-cells) | `ac37add` | 6 | All 34,559,793 | 61 | 63.7 | 42.5 | 76.8 |  |  | 0 | 147 | Fails: no hiding, pause |
| [150 sessions, before cells](../docs/results/fleet-150) | `1b5a53f` | 48 | All 610,648,154 | 1,139 | 107.6 |  | 109.1 |  | 0.67 | 6 | 106 | Fails: catch up, no hiding, pause, refusal is rare |
| [24 sessions, before cells](../docs/results/fleet-24) | `ff997a7` | 16 | All 34,559,793 | 58 | 20.3 |  | 25.9 |  |  | 0 | 160 | Fails: no hiding, pause |

## Runs that failed a check of safety

These are all of them, with those of [the audit](audit.md) that were never explained. Each was run again at `3a21ace0`, or soon after it, on one machine of 32 cores whose load was 50 to 300.
The lab's runs were scaled down, and all failed on time. [K7](bugs/k7-unproved-safety-failures.md) says what follows from them.

| Run | Promise | Run again as | Result |
|---|---|---|---|
| [`dense`](#48-sessions) at `d58db16`, and [scaled down](cells.md) | 4 and 6 | 48 sessions of 8 MiB at 500 inputs a second, for 60 s, on four cores | All 1,439,973 inputs served, and every safety promise kept |
| | | The same on two cores, twice | **The same failures.** The relay was 1 s late, and the records ended with inputs waiting |
| | | On two cores, and on all once the load had ended | As starved at first. All 1,439,973 served, up to 75 s late, and every safety promise kept |
| [`plane-pass`](#the-plane-pass) at `42f1744` | 4 | 200 sessions at a 16th of their size and rate, on two cores and on four | One did not start, and one served almost nothing. Both were stopped, and not judged |
| | | 48 sessions at a quarter of their size and rate, with links of 11 Mbit/s | **The same failure,** and that of promise 6. The relay was 1 s late at p99 |
| | | The same, with priority for the lab's threads once the load had ended | As starved at first. All 2,045,993 served, up to 228 s late, and every safety promise kept |
| [`fleet-150-cells`](#earlier-runs) | 1 | 12 small sessions in two cells on ten labs, which were stopped for 1.2 s in turn | 533 packets of old terms came over 0.1 s late, and all had been sent in time. All 215,998 inputs served, and every safety promise kept |
| [The plane pass on ten machines](plane-pass.md#an-alarm-that-was-the-networks) | 1 | The 48 sessions for 170 s, on ten such labs | 349 such packets, all sent in time. Every acknowledged input had its receipt. The fixed wait ended with 30% of the inputs unserved, and **one session that was not refused showed no final state** |
| [`long-haul`](long-haul.md), seed 2 | Outputs | Two sessions of 32 MiB, for the whole 35 minutes | Did not recur. All 16,799,981 inputs served, through 631 handovers |
| The audit's F | Answers missing | Seed 71701, unchanged | Did not recur. 43,987 acknowledged inputs, with nothing wrong or late |
| The audit's J | 4 | Seed 81037, at 256 MiB, with faults that do not wait for repair | Did not recur. All 89,872 served, through 13 faults |
| The audit's N | 4 | Seeds 82004 and 82006, unchanged | Did not recur. 81,858 acknowledged inputs, with nothing wrong or late |

## The latest code

One run each at `a591bfb` on A, in a fresh clone, with nothing else running. Each kept every safety promise. The cores waited 8 and 9 s for real ones in the two long runs.

| Run | Planned handovers | Pause p50, p95, ms | Control p95 | Above the floor p50, p99.9 | Cost | Refusals | Verdict |
|---|---|---|---|---|---|---|---|
| `cargo run --release -- demo` | 12 | 5.0, 6.5 | 8.8 | 1.87, 18.9 | 307 | | Passed |
| [`farm`](../docs/results/farm/report.json) | 121 | 6.6, **42.2** | 34.8 | 2.44, **95.6** | 115 | 0 | **Failed** |
| [`plane-pass`](../docs/results/plane-pass/report.json) | 772 | 72.8, **99,792** | 297 | **15.9**, **146,538** | 200 | **321** | **Failed**, also on 36 catch-ups or late successors |

**The farm fails, where it passed on this kind of machine at `c98467f`.** This is its first whole run since cells. The 97 handovers before 470 s had a p95 of 17.1 ms. The 24 after had a median of 34.6, and 160 of the run's 172 slow syncs fell in its last two minutes or so.
That points to the disk, on which about 10 GB had been deleted just before the run, or to something that the hosts do only after eight minutes. No older commit was run beside it, so a regression is not ruled out. It took 344 MiB of disk a copy.

**The plane pass is a regression**, although its dry run has none. Hosts and lab took 30 of the 32 cores. 191 sessions were refused, and 80,190 inputs were unserved at the end, behind refusals.
Straight afterwards, on the same machine, `8663c82` served every input with **no refusal**. It failed on the pause (p50 9.7 ms, p95 27.7, control 206), on latency and on three catch-ups, at 174 µs an input, with 28.5 cores busy.
That is one pair. The likely cause is [the sharing of links](sharing-links.md), but trials of hosts' speeds and two prompt followers also came between the two commits.

## Since links are shared

All are on B. Times are in ms. *Stolen* is the seconds for which the machine's cores waited for real ones during the run, and a run that lost over 150 is in italics.

| Scenario | Commit | Stolen | Planned handovers | Pause p50, p95 | Control p95 | Above the floor p50, p99.9 | Cost | Refusals | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| `lossy` | `17e19f5` | 2 | 129 | 6.8, 14.1 | 14.6 | 6.05, 17.6 | 184 | 0 | Passed. Judged against the control |
| `slow-successor` | `17e19f5` | 1 | 72 | 6.1, 8.3 | 4.3 | 2.60, 6.2 | 112 | 0 | Passed. Catch-up within 2.57 s |
| `crossing`, `--duration 540s` | `17e19f5` | 15 | 69 | 8.5, **15.6** | 12.6 | 2.56, 12.0 | 116 | 0 | **Failed**, [on the pause only](#far-handovers-overload-and-slow-hosts) |
| `overload` | `17e19f5` | 19 | 300 | 7.4, **56.9** | 16.9 | 2.94, **143** | 312 | 115 | **Failed**, also on five late successors or catch-ups. Promise 16 was kept |
| `slow-sky` | `17e19f5` | 13 | 100 | 12.0, **183** | 102 | **5.91**, **16,523** | 302 | 0 | **Failed**, also on 25 catch-ups, and two sessions moved too often |
| `faults` | `f31c6ad` and the change in `a6ee6c0` | 16 | 448 | 5.4, 8.6 | 6.1 | 2.67, 8.8 | 191 | 23 | **Failed**: [two breaches of promise 11](#a-refusal-in-faults). All 46 faults fired, and sessions resumed within 1.81 s |
| `dense` | `5eb08ff` | 7 | 235 | 11.9, **53.4** | 47.4 | **5.82**, **338** | 94 | 0 | **Failed**, [also on 24 catch-ups](#48-sessions) |
| `plane-pass` | `5eb08ff` | 8 | 787 | 18.5, **36,867** | 35.4 | **7.26**, **83,689** | 194 | **183** | **Failed**, also on 17 catch-ups or late successors |

Each served every input and kept every safety promise. No run was made with seeds 2 and 3, and none on B of `long-haul`, `ordinary-life`, `sparse-shell` or `crossing-faults`.

### Far handovers, overload and slow hosts

**`crossing`** made 64 far handovers, over hops of up to 80 ms. Their pause was 8.4 ms at the median and 18.5 at worst. Against the early median its p95 was **14.45 ms**, over the limit of 10. The switch's p95 was 11.1 ms.
Three of the four longest pauses were of near handovers, and the control was nearly as bad, with no slow sync and half of the cores idle. Why is not known. Forwarders added 1.6% to the ground links' bytes.

**`overload`** contained both of its overloads. In the pass, 65 sessions were refused, and those with 58% of the state were not, where 45% is required. Queues dropped 87,838 packets, and the emulator was 5.7 ms late at p99,
so the run does not show how much of the pause is the hosts'.

**`slow-sky`** had no refusal, but some inputs waited for up to 17 s, and some were seconds late for most of nine minutes. Hosts were passed over as too slow 117 times, and there were 242 delta syncs. Hosts and lab took 28 of the 32 cores,
so hosts may have been slower than the scenario makes them. That was not checked.

### A refusal in `faults`

Two sessions were refused at 286.2 s, after a single fault and with a standby in range. The record of one was read. Its source had stopped hearing other hosts, 3 s after a handover. The former source won the election, and chose a successor
that had been cut off 10 s earlier and needed a new base, although another member had just become hot. Since `c555e7e` a source that is out of range prefers a member that has its base. The scenario has not been run since.

### The plane pass

These runs [looked for the cause of the refusals](plane-pass.md#idle-links). Those of 166 and 170 s take in only the first pass that moves bases, and no fault. All failed.

| Code | Length, s | Stolen | Refusals | Pause p50, p95 | Above the floor p50 | Inputs unserved |
|---|---|---|---|---|---|---|
| *`3ab5c7e`* | 170 | 1,019 | 171 | 44.0, 244 | 18.7 | 3.3% |
| *`3ab5c7e`, one site of the four* | 250 | 743 | 0 | 14.1, 43.0 | 4.07 | None |
| `627b068` | 166 | 130 | 104 | 25.2, 30,063 | 9.89 | None |
| `ff89907`, with relays' probes timed by the kernel and a tolerance of jitter | 166 | 51 | 0 | 15.8, 56.9 | 7.78 | None |
| The same, with longer bursts in pacing | 166 | 20 | 26 | 22.3, 4,091 | 7.30 | None |
| *`42f1744`, with all probes timed by the kernel and a larger discount for noise* | 330 | 1,064 | 663 | 66.3, 42,950 | 39.7 | 0.8% |

In the last, two sessions still had over 100,000 inputs waiting when the lab stopped, so their final states were not compared, and the check of promise 4 reported that.

### The farm, with two prompt followers

Three alternating pairs of `9228d0c` (before cells) and the commit of `faults` above (after), with no run to warm the machine:

    statite run scenarios/farm.toml --duration 100s --seed SEED --out DIR

| Seed | | Stolen | Pause p50, p95 | Control p50, p95 | Above the floor p50, p99.9 | Cost | Lab cores | The emulator's lateness, p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | *Before* | 200 | 7.6, **20.4** | 6.7, 15.2 | **3.63**, **28.5** | 134.7 | 12.57 | 1.05 |
| | After | 10 | 11.1, **73.7** | 8.5, 72.8 | **3.31**, **108** | 118.1 | 5.97 | 19.20 |
| 2 | Before | 4 | 5.0, 6.7 | 2.1, 4.5 | 2.59, 5.1 | 124.8 | 12.56 | 0.07 |
| | After | 0 | 5.1, 6.4 | 2.0, 4.5 | 2.41, 5.4 | 108.2 | 5.76 | 0.07 |
| 3 | Before | 2 | 5.0, 6.0 | 2.0, 4.0 | 2.58, 4.9 | 124.5 | 12.56 | 0.04 |
| | After | 1 | 5.1, 6.4 | 2.3, 7.3 | 2.63, 11.2 | 111.3 | 5.83 | 0.95 |

Every input was served, with no refusal. Each run made 24 handovers, so its p95 is the second worst, and each fails for having too few.

**The pause is as it was before cells in two pairs, and far worse in the first.** There the emulator itself was 19 ms late, for a reason that was not found. It was also later in the third pair,
so the lab with fewer threads may be less punctual than it was. An input costs 0.87 to 0.89 times what it did, which **misses** the target of 0.75. The lab takes 0.46 or 0.47 times the cores, which meets that of 0.5.

## Before and after cells

Three alternating pairs on B, of `9228d0c` (before) and `635097b` (after), following 30 s of the farm to warm the machine. Each pair had a fresh seed, and each side ran:

    statite run scenarios/cost.toml --duration 45s --seed SEED --out DIR
    statite run scenarios/farm.toml --duration 200s --seed SEED --out DIR

**The machine was disturbed from the second pair's last farm onwards.** Its cores waited 291 to 666 s for real ones in each of those three turns, against 4 to 47 s in the first three, and both commits became much slower.
Figures that rest on those runs are in italics. So the farm has one undisturbed pair, and `cost` has two.

| | Target | Pair 1 | Pair 2 | Pair 3 | |
|---|---|---|---|---|---|
| `cost`, cost per input | 0.55 times | 0.78 | 0.75 | *0.98* | **Missed** |
| `farm`, cost per input | 0.75 times | 0.91 | *1.29* | *1.02* | **Missed** |
| `farm`, the lab's cores | 0.5 times | 0.46 | *0.51* | *0.48* | Met, in two pairs of three |
| `farm`, `disk_mib_per_copy` | 350 | 324 | *323* | *315* | Met over 200 s. Not measured over ten minutes |
| `farm`, pause p95, before and after | No worse | 5.9, 11.5 | 9.4, *236* | *1,269*, *176* | **Missed** |
| Full-size sessions that keep every promise | 48 | | | | [**Missed**](#48-sessions) |

Every run's verdict was a failure, because runs this short have too few handovers: each has one violation of `complete_record` and one of `pause`, whatever its pauses. The last column has the others.
Every input was served. The farm made 39 to 42 handovers, and `cost` 0 to 3. The earlier commit does not report the switch or the disk. Times are in ms, and lateness is the p99 of the load and of the emulator.

| Scenario | Seed | | Cost, and under load | Lab cores | Disk | Pause p50, p95 | Switch p95 | Control p50, p95 | Above the floor p50, p99.9 | Lateness | Refusals | Other violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `cost` | 21664 | Before | 80.3, 71.9 | 11.35 | | | | 1.8, 4.8 | 2.33, 5.2 | 0.04, 0.04 | 0 | |
| | | After | 62.4, 54.0 | 4.93 | 85 | | | 4.0, 6.4 | 2.53, 7.5 | 0.06, 0.10 | 0 | |
| | 4117 | Before | 81.3, 73.3 | 11.36 | | 4.9, 4.9 | | 2.0, 55.4 | 2.40, **48.0** | 0.04, 0.06 | 0 | `no_hiding` |
| | | After | 60.8, 53.5 | 4.91 | 84 | 5.4, 5.4 | 5.4 | 3.7, 6.5 | 2.33, 7.0 | 0.06, 0.05 | 0 | |
| | 5249 | *Before* | 104.3, 91.6 | 11.73 | | 12.8, **20.6** | | 12.7, 31.2 | **6.24**, **48.0** | 0.15, 0.69 | 0 | `no_hiding` |
| | | *After* | 102.1, 88.7 | 5.12 | 83 | 12.2, **40.4** | 14.1 | 9.5, 41.1 | **5.83**, **175** | 0.27, 0.32 | 0 | `no_hiding` |
| `farm` | 21664 | Before | 114.8, 113.1 | 12.47 | | 5.1, 5.9 | | 2.1, 11.0 | 2.51, **30.1** | 0.04, 0.05 | 0 | `no_hiding` |
| | | After | 104.6, 102.7 | 5.77 | 324 | 7.0, **11.5** | 11.6 | 5.9, 9.3 | 2.66, 10.7 | 0.07, 0.06 | 0 | |
| | 4117 | Before | 115.1, 113.3 | 12.50 | | 5.2, 9.4 | | 2.2, 5.1 | 2.56, 6.6 | 0.04, 0.26 | 0 | |
| | | *After* | 147.9, 145.7 | 6.32 | 323 | 46.7, **236** | 189 | 35.7, 145 | **13.8**, **252** | 0.64, 2.42 | 0 | `no_hiding`, `catch_up` 2 |
| | 5249 | *Before* | 147.3, 144.2 | 13.14 | | 48.8, **1,269** | | 39.9, 345 | **15.7**, **997** | 0.25, 0.68 | **1** | `no_hiding`, `catch_up` 23, `refusal_is_rare` 2 |
| | | *After* | 150.6, 147.2 | 6.37 | 315 | 29.4, **176** | 125 | 26.7, 152 | **10.2**, **250** | 0.49, 1.01 | 0 | `no_hiding` |

**The pause was worse than before**, until [both followers were made prompt again](#the-farm-with-two-prompt-followers). In the one undisturbed farm its p95 was 11.5 ms, which is over the limit of 10, against 5.9 and 9.4 before. With 39 handovers that is only the second worst, but the median rose too, from 5.1 to 7.0.
The cause seems not to be the handover: the median of the control, where nothing moves, rose from about 2 ms to 5.9 on the farm and to 3.7 or 4.0 on `cost`. Only four seconds of that farm had a slow sync, and none a slow round.
The first suspect is [the single prompt follower](cost-per-input.md), whose stalls the other now hides only after 3 ms. These runs do not separate it from the other changes.

### 48 sessions

**The latest run of `dense.toml` keeps every safety promise, and still fails on latency.** At `5eb08ff` on B it served all 115,199,615 inputs with no refusal, and the 44 resumptions after the kill took at most 0.55 s.
[Its pause p95 was 53 ms](#since-links-are-shared), and 24 catch-ups were too long, the worst at 8.7 s. It took 380 MiB a copy, and at least 28 GiB of the disk stayed free in samples 40 s apart.

The machine is full. Hosts took 18.0 of its 32 cores and the lab 11.4. The disk wrote 370 to 540 MiB/s after the first 40 s, and 111 of the 600 seconds had a slow sync, of up to 118 ms. The run does not say which of the two matters more,
and no design has been tried against either.

It first ran on B at `d58db16`, for its ten minutes with seed 1, after 25 s of the same scenario to warm the machine. **It failed, and not narrowly.**

| | |
|---|---|
| Violations | `refusal_is_rare` 168, `catch_up` 156, `overhead` 4, **`no_divergence` 4, `acknowledged_means_kept` 2**, `no_hiding` 1, `pause` 1 |
| Inputs served | 113,204,878 of 115,199,615 |
| Handovers | 240 planned, 37 unplanned |
| Pause p50, p95 | 113 ms, 107 s |
| Switch p50, p95 | 52 ms, 107 s |
| Control p50, p95 | 44 ms, 762 ms |
| Above the floor p50, p99.9 | 94 ms, 193 s |
| Resuming p50, worst | 0.46 s, 1.80 s, of 47 |
| Catching up p50, worst | 3.9 s, 62 s |
| Cost, whole and under load | 105 and 98 µs |
| Cores, of 32 | 18.5 for the hosts, 11.6 for the lab |
| Memory | 5.24 states |
| `disk_mib_per_copy` | 405 |
| Lateness p99, p99.9 | The load's 0.59, 2.52 ms. The emulator's 0.19, 1.31 ms |

The run's files were not kept, so its cause is not established. Hosts and lab took 30 of the 32 cores on average. The plan asked for 69 of the disk's 78 GB, and `events.jsonl` ended in the middle of a line, which suggests that the disk filled.

Of the six violations in bold, the text of two survives. Both are of session 47, at 645 s, when the lab stopped waiting: it "never showed its final state", and "inputs were acknowledged to 1904427, but receipts end at 1904224".
A session that still has a backlog when the lab stops waiting gives the first message, and gives none when it has time to finish. The second, of 50 ms of inputs, fits the same cause but was not reproduced.
On a busy development machine, `dense` was scaled down (16 MiB, 200 inputs/s, 100 s, `sky.speedup=4`) and its disk filled for 35 s. Hosts declined sessions and 20 refusals followed, but once there was room all 959,926 inputs were served, and promises 1 to 7 were kept.
So there is an explanation in which nothing was lost, and no proof of it.

A second, shorter run was made to diagnose that one: `--duration 6m` at `8f486ee` on A, with a small build and test beside it. It served all 69,119,615 inputs with no refusal and kept every safety promise.
The kill hit 43 sessions, which all resumed within 0.52 s. It **failed** on the pause (p95 37.5 ms, switch 31.6, control 60.3), on the median (4.34 ms above the floor) and on three catch-ups.
Hosts took 16.7 cores and the lab 11.0, at 89 µs an input and 360 MiB a copy. It took 59 GiB of disk by its end, still rising, where the plan says 52.

### The first half minute of the farm

Six runs of 32 s on B at `8f486ee`'s product code had a control p50 of 2.6 to 3.2 ms, against 5.9 over 200 s above and 2.1 before. So most of the loss comes later in a run, or varied with the machine.
Bases are first saved later than that, and now more often. They were meant as three pairs with and without the single prompt follower, but both sides ran the same binary by mistake, so they say nothing about it.

## One machine

Times are in ms. Cost is µs of all hosts' processor time for each input. Speed is that of [a loop of arithmetic](a-lookout.md#the-machine-has-two-speeds) just before the run, against the machine's best.

| Scenario | Commit | On | Verdict | Planned handovers | Pause p50, p95, p99 | Control p95 | Above the floor p50, p99.9 | Cost | Notes |
|---|---|---|---|---|---|---|---|---|---|
| `farm` | `c98467f` | A | Passed | 123 | 5.2, 9.0, 14.6 | 9.6 | 2.09, 9.7 | 103 | Speed 0.99. Memory 3.44 states |
| `farm` | `f03329a` | A | Passed | 128 | 5.0, 7.4, 13.7 | 6.7 | 2.06, 7.8 | 101 | Speed 0.97. Memory 3.43 states |
| `farm` | `d226bc2` | A | Passed | 122 | 5.5, 9.1, 14.8 | 8.1 | 2.45, 8.2 | 120 | Speed 0.86. Memory 3.45 states |
| `farm` | `bcaf44b` | A | **Failed** | 119 | 5.4, **13.1**, 21.6 | 9.9 | 2.12, 8.9 | 103 | Memory 3.44 states |
| `farm` | `82c6ca8` | A | **Failed** | 127 | 5.5, 9.9, 17.3 | 10.1 | 2.33, **26.6** | 112 | One stall of 160 ms, in the first seconds |
| `farm` | `b1e9dab` | A | Passed | 123 | 5.3, 9.5, 20.4 | 10.3 | 2.08, 11.5 | 102 | Memory 3.45 states |
| `farm` | `18ad9f3` | A | **Failed** | 121 | 6.9, **13.0**, 22.3 | 12.1 | 2.88, 13.7 | 113 | Memory 3.45 states |
| `farm` | `e0b0e5f` | A | **Failed** | 125 | 6.0, **10.4**, 12.5 | 9.4 | 2.63, **26.4** | 107 | Memory 3.44 states |
| `farm` | `1b91b18` | A | **Failed** | 123 | 5.5, 8.9, 10.1 | 9.4 | 2.43, 9.4 | 103 | One standby took **5.2 s** to catch up, which was [then mended](seeding.md#two-ways-in-which-a-base-was-wasted) |
| `farm` | `7c2230f` | A | **Failed** | 122 | 6.8, **11.0**, 12.1 | 9.8 | 2.65, 14.9 | 107 | Memory 3.44 states |
| `farm` | `b7c1cb2` | A | **Failed** | 122 | 5.4, **10.5**, 68.2 | 9.8 | 2.24, 9.9 | 102 | Memory 3.44 states |
| `farm` | `b10b69a` | A | **Failed** | 124 | 5.4, 9.6, 12.1 | 8.3 | 2.37, 9.4 | 105 | Three standbys took over **4 s** to catch up, which was then mended |
| `cost` | `b7c1cb2` | B | Passed | 121 | 5.0, 7.3, 9.2 | 5.8 | 2.44, 6.9 | 66 | The farm with no compute |
| `baseline` | `c98467f` | A | **Failed** | 123 | 5.0, **10.2**, 10.8 | 10.8 | 2.17, 10.9 | 154 | Speed 0.98. 10.18 ms |
| `baseline` | `d226bc2` | A | Passed | 129 | 5.2, 8.7, 32.3 | 8.8 | 2.23, 8.8 | 164 | Speed 0.79 |
| `baseline` | `e0b0e5f` | B | Passed twice | 124, 124 | 5.2, 7.9, 13.5 | 9.9 | 2.54, 8.9 | 149 | The worse p95 of the two. [A third seed](baseline.md#after-the-tail-work) **failed**, at 10.25 ms |
| `baseline` | `b7c1cb2` | B | Passed twice | 123, 125 | 5.2, 8.5, 9.7 | 7.8 | 2.65, 8.3 | 150 | The worse p95 of the two. [A third seed](baseline.md#later) **failed**, at 79 ms |
| `crowded` | `d226bc2` | A | Passed | 127 | 5.3, 9.3, 10.4 | 8.5 | 2.28, 7.3 | 173 | Speed 0.95 |
| `crowded` | `e0b0e5f` | B | **Failed** | 127 | 11.2, **37.4**, 58.0 | 21.7 | **3.98**, **31.3** | 195 | Four successors were late. The machine lost 31 core-seconds to its neighbours |
| `crowded` | `b7c1cb2` | B | **Failed** | 124 | 6.6, **12.1**, 16.0 | 16.2 | **3.06**, **23.3** | 171 | One successor was late |
| `source-loss` | `c98467f` | A | Passed | 170 | 5.1, 6.4, 7.8 | 6.1 | 2.21, 6.3 | 176 | Speed 0.70. 12 kills, no refusal, all resumed within 0.53 s |
| `source-loss` | `565f33d` | A | **Failed** | 150 | 5.4, **115**, 201 | 85.0 | 2.42, **340** | 169 | Speed 0.98. [The disk stopped for long spells](a-scrapyard.md), under a design that was then replaced |
| `source-loss` | `f03329a` | A | **Failed** | 184 | 5.5, **12.5**, 64.4 | 11.4 | 2.48, 10.6 | 176 | Speed 0.58. No refusal, all resumed within 0.50 s |
| `source-loss` | `d226bc2` | A | Passed | 162 | 5.1, 8.6, 18.8 | 9.0 | 2.16, 8.1 | 158 | Speed 1.00. 12 kills, no refusal, all resumed within 0.63 s |
| `source-loss` | `bcaf44b` | A | **Failed** | 144 | 5.4, **11.1**, 22.7 | 11.6 | 2.24, 10.6 | 153 | 12 kills, no refusal, all resumed within 0.49 s |
| `source-loss` | `b1e9dab` | A | Passed | 157 | 5.6, 9.7, 13.2 | 11.9 | 2.26, 10.6 | 159 | Within 0.52 s |
| `source-loss` | `e0b0e5f` | A | **Failed** | 156 | 5.9, **20.6**, 21.5 | 11.1 | 2.58, 10.9 | 166 | 12 kills, no refusal, all resumed within 0.51 s |
| `source-loss` | `3d0fb8a` | A | **Failed** | 178 | 5.9, **10.4**, 13.7 | 11.7 | 2.65, 11.3 | 172 | Within 0.61 s |
| `source-loss` | about `1b91b18` | A | **Failed** | 154 | 6.2, **11.6**, 15.8 | 13.2 | 2.67, 11.8 | 175 | Within 0.61 s |
| `source-loss` | `03d4c3c` | A | **Failed** | 185 | 8.8, **30.0**, 42.0 | 18.6 | **3.50**, **1,900** | 185 | **7 refusals**, with a design that was then removed |
| `source-loss` | `7c2230f` | A | **Failed** | 181 | 6.6, **12.3**, 74.2 | 12.0 | 2.67, 12.2 | 173 | 12 kills, no refusal, all resumed within 0.50 s |
| `source-loss` | `b7c1cb2` | A | **Failed** | 169 | 5.4, **10.3**, 13.0 | 11.9 | 2.42, 10.7 | 163 | Within 0.59 s |
| `source-loss` | `69f79d4` | A | **Failed** | 188 | 5.7, **12.1**, 91.1 | 15.1 | 2.42, **120** | 171 | Within 0.62 s |
| `source-loss` | `b10b69a` | A | **Failed** | 147 | 5.3, **11.4**, 51.1 | 11.6 | 2.32, 18.2 | 157 | Within 0.49 s |
| `faults`, seed 2 | `c98467f` | A | Passed | 447 | 5.0, 7.3, 10.3 | 7.5 | 2.15, 8.3 | 162 | Speed 0.96. Its 28 refusals were all ones that the promises allow |
| `faults` | `c98467f` | A | **Failed** | 429 | 4.9, 9.7, 30.1 | 9.3 | 2.13, **80.8** | 166 | Speed 0.94. [One breach of promise 11](faults.md), and one late successor |
| `faults` | `d226bc2` | A | **Failed** | 435 | 6.1, **15.3**, 30.6 | 13.4 | 2.38, **356** | 163 | Speed 1.00. No breach of promise 11 |
| `faults` | `bcaf44b` | A | **Failed** | 415 | 6.4, **13.4**, 17.0 | 12.7 | 2.37, **557** | 156 | [3 breaches of promise 11](faults.md) |
| `faults` | `18ad9f3` | A | **Failed** | 418 | 6.7, **12.8**, 19.3 | 13.0 | 2.85, **1,441** | 174 | [4 breaches of promise 11](faults.md) |
| `faults` | `b7c1cb2` | A | **Failed** | 408 | 6.2, **11.4**, 19.0 | 13.1 | 2.62, **6,939** | 163 | [8 breaches of promise 11](faults.md) |
| `faults`, seed 2 | `1b5a53f` | A | **Failed** | 446 | 7.6, **17.7**, 26.4 | 15.4 | **3.35**, **1,831** | 179 | 10 breaches |
| `lossy` | `c98467f` | A | Passed | 126 | 6.7, 14.6, 22.5 | 13.6 | 5.46, 14.7 | 166 | Speed 0.97. Judged against the control |
| `lossy` | `d226bc2` | A | Passed | 127 | 6.7, 14.0, 15.9 | 14.2 | 5.77, 17.0 | 172 | Speed 0.96. Judged against the control |
| `lossy` | `e0b0e5f` | B | Passed | 123 | 8.2, 18.1, 28.0 | 21.9 | 6.53, 28.5 | 186 | Judged against the control |
| `lossy` | `b7c1cb2` | B | Passed | 123 | 7.4, 22.8, 32.6 | 22.0 | 6.16, 27.1 | 169 | Judged against the control |
| `slow-successor` | `c98467f` | A | **Failed** | 77 | 6.1, **10.8**, 17.3 | 7.4 | 2.75, 8.7 | 171 | Speed 0.86 |
| `slow-successor` | `f03329a` | A | Passed | 74 | 5.7, 9.7, 15.6 | 5.9 | 2.52, 7.4 | 140 | Speed 0.99. Catch-up within 2.86 s |
| `slow-successor` | `d226bc2` | A | Passed | 74 | 6.4, 9.9, 13.7 | 8.5 | 2.69, 11.5 | 151 | Speed 0.99. Catch-up within 3.24 s |
| `slow-successor` | `bcaf44b` | A | **Failed** | 74 | 6.6, **11.5**, 15.7 | 10.7 | 2.61, **28.2** | 145 | Catch-up within 3.49 s |
| `slow-successor` | `b1e9dab` | A | **Failed** | 74 | 6.2, **11.3**, 17.3 | 9.8 | 2.58, 11.3 | 141 | Within 3.42 s |
| `slow-successor` | `18ad9f3` | A | **Failed** | 74 | 7.0, **12.4**, 16.3 | 12.9 | 2.94, 12.3 | 155 | One catch-up took **4.83 s** |
| `slow-successor` | `7c2230f` | A | **Failed** | 74 | 6.6, **18.4**, 23.8 | 10.7 | 2.86, 10.8 | 144 | Catch-up within 3.35 s |
| `slow-successor` | `b7c1cb2` | B | **Failed** | 74 | 6.9, **11.8**, 37.1 | 7.5 | **3.31**, 9.7 | 162 | Catch-up within 2.95 s |
| `slow-successor` | about `62cc51f` | A | Passed | 77 | 6.0, 9.3, 11.8 | 8.2 | 2.70, 9.4 | 151 | Within 2.98 s |
| `plane-pass` | `c98467f` | A | **Failed** | 800 | 8.3, **20.0**, 3,830 | 19.9 | **7.03**, **17,859** | 163 | Speed 0.80. **9 refusals** |
| `plane-pass` | `565f33d` | A | **Failed** | 803 | 8.1, **24.6**, 45.5 | 19.0 | **6.07**, **33.4** | 157 | Speed 0.94. **4 refusals** |
| `plane-pass` | `f03329a` | A | **Failed** | 792 | 25.3, **34,431**, 67,558 | 52.2 | **10.48**, **67,699** | 182 | Speed 0.63. **164 refusals** |
| `plane-pass` | `d226bc2` | A | **Failed** | 760 | 17.8, **60,364**, 128,593 | 51.1 | **7.33**, **119,603** | 158 | Speed 1.00. **170 refusals**, with [a mistake since undone](plane-pass.md#refusals-again) |
| `plane-pass` | `82c6ca8` | A | **Failed** | 800 | 7.0, **14.1**, 18.7 | 20.1 | **5.92**, **33.2** | 154 | No refusal. Three successors were late |
| `plane-pass` | `b1e9dab` | A | **Failed** | 800 | 8.7, **22.3**, 56.6 | 31.1 | **6.60**, **965** | 156 | **4 refusals** |
| `plane-pass` | `18ad9f3` | A | **Failed** | 776 | 32.5, **64,785**, 140,429 | 167 | **16.0**, **129,171** | 175 | **365 refusals**, though every input was served in the end. [The code before did worse](plane-pass.md#on-a-full-machine) |
| `plane-pass` | `b7c1cb2` | B | **Failed** | 848 | 35.5, **19,980**, 50,544 | 221 | **17.5**, **57,377** | 167 | **220 refusals** |
| `plane-pass` | `dea7524` | A | **Failed** | 800 | 14.5, **50.9**, 261 | 38.2 | **5.82**, **751** | 155 | **5 refusals** |
| `long-haul-ageing`, then named `long-haul` | `b10b69a` | C | **Failed** | 1,320 | 5.7, 8.9, 11.5 | 7.8 | 2.36, 8.4 | 187 | [Link bytes grew by **19%**](long-haul.md) |
| `all-too-slow` | `d226bc2` | A | Passed | 0 |  | 7.2 | 1.75, 4.8 | 133 | Speed 1.00. Every input served |
| `all-too-slow` | `e0b0e5f` | B | Passed | 0 | | 5.0 | 2.12, 4.5 | 177 | Every input served |
| `all-too-slow` | `b7c1cb2` | C | Passed | 0 | | 12.8 | 2.56, 12.0 | 154 | Every input served |
| `short-notice` | `d226bc2` | A | Passed | 5 | 4.5, 5.5, 5.5 | 8.2 | 1.77, 6.5 | 245 | Speed 1.00 |
| `short-notice` | `e0b0e5f` | B | Passed | 5 | 5.0, 5.0, 5.0 | 4.4 | 2.04, 5.6 | 273 | |
| `short-notice` | `b7c1cb2` | B | Passed | 5 | 4.7, 5.1, 5.1 | 2.9 | 1.86, 5.0 | 228 | |
| `demo` | `c98467f` | A | **Failed** | 12 | 7.8, **10.9**, 10.9 | 7.3 | **6.03** | | On four cores: `taskset -c 4-7 statite demo` |
| `demo` | `f03329a` | A | **Failed** | 12 | 7.9, **17.8**, 17.8 | | **6.60**, **20.3** | | The same |
| `demo` | `2ebefbf` | A | Passed | 12 | 4.6, 6.4, 6.4 | 8.2 | 1.97, 6.6 | 293 | `cargo run --release -- demo` in a fresh clone |
| `demo` | `67a8436` | A | Passed | 12 | 4.7, 5.3, 5.3 | 8.1 | 1.92, 6.1 | 283 | `cargo run --release -- demo` in a fresh clone |
| `demo` | `6dcf7c2` | A | **Failed** | 12 | 5.2, **16.1**, 16.1 | 10.8 | 1.88, 9.1 | 261 | `cargo run --release -- demo` in a fresh clone. Of twelve pauses, p95 is the worst |
| `demo` | `f6c8818` | A | Passed | 12 | 5.5, 6.8, 6.8 | 8.5 | 2.35, 6.6 | 348 | `cargo run --release -- demo` in a fresh clone |
| `demo` | `b7c1cb2` | C | **Failed** | 12 | 5.7, **16.3**, 16.3 | 11.6 | 2.84, 12.3 | 297 | |
| `demo` | `7c2230f` | A | Passed | 12 | 5.3, 7.6, 7.6 | 6.4 | 2.05, 6.9 | 274 | `cargo run --release -- demo` in a fresh clone |
| `smoke`, `idle`, `dev` | `b7c1cb2` | C | Passed | | | | | | |

**The machine matters.** The control is nearly always about as bad as the pause. A's speed drifts by up to two fifths, and a sync takes over 10 ms in 2 to 7% of the seconds of the farm and of `source-loss`, so its rows do not rank commits. On B, [short alternating runs](a-core-and-a-queue.md#what-clients-saw)
of `baseline` paused 7.1 to 8.8 ms at `82c6ca8`, and 6.0 to 7.9 at `18ad9f3`.

## Several machines

### The way to 600 sessions

[The run of 600](fleet-600-figures.md) has its own page. These are all the runs that led to it, in order, on machines of kind C. Trial runs before `5eb08ff` left no record. All but the first had `--set lab.release_mib_s=8`.
**Each one that was judged served every input in its record, broke no safety promise, and failed on the pause and on median latency.** Times are in ms, and "withheld" is the p95 of the cores' time that the hypervisor kept.

| Scenario | Commit | Machines, and of those the ground | Withheld | Pause p50, p95 | Switch p95 | Control p95 | Bare path p95, idle and loaded | Cost | Notes |
|---|---|---|---|---|---|---|---|---|---|
| `fleet-24` in 2 cells, 200 s | `5eb08ff` | 10, 2 | 7% | 8.5, **27.7** | 18.7 | 33.7 | 5.9, 37.3 | 177 | Too few handovers. A power cut and a partition cost at most 0.52 s |
| The same | `5eb08ff` | 10, 2 | 9% | 9.5, **21.6** | 11.4 | 24.3 | Too short, 17.6 | 169 | Too few handovers. At most 0.53 s |
| [`fleet-150`](../docs/results/fleet-150-whole/report.json) | `bb6b16e` | 50, 5 | 26% | 12.8, **43.7** | 31.7 | 34.9 | 13.2, 19.9 | 119 | No refusal. At most 0.65 s. **30 late successors**. The network held some packets for up to 1.5 s |
| `fleet` with 8 MiB and 80 inputs a second, 75 s, and only an early drain | `5c34578` | 200 labs on 50, 19 | 56% | 36.5, **355** | 133 | 169 | 21.6, 52.8 | | A rehearsal of the start. No refusal. **Machines fell silent** unarranged |
| `fleet-150`, 8 min | `5c34578` | 50, 5 | | | | | | | **Did not start**: 17 labs called the last run's first lab, and gave up |
| `fleet-150`, 310 s, no outages | `5c34578` | 50, 6 | 38% | 18.5, **121** | 121 | 62.0 | 19.3, 26.4 | | **Three machines were lost** before their results were fetched, with a sixth of the sessions. Of the rest none was refused, and **20 successors were late** |
| [`fleet`](fleet-600-figures.md) | `ff89907` | 216, 26 | 36% | 15.0, **51.1** | 35.6 | 43.4 | 31.0, 33.6 | 108 | **4 refusals and 96 late successors**. At most 0.57 s |

### Earlier runs

`fleet-24` is at `ff997a7`, and `fleet-150` at `1b5a53f` with `--set hosts.limits.disk_mib=19200`. Both were on machines of kind C, with 1,600 host processes and emulated packets of 1,500 bytes. A quarter of the machines ran the clients. [The journal](fleet.md) says what went wrong.

    statite run scenarios/NAME.toml --machines LIST --machine N --out DIR --set lab.log_dir=… --set lab.base_dir=…
    statite report DIR...

| Scenario | Machines | Their round trip | Verdict | Pause p50, p95 | Control p95 | Cost | Notes |
|---|---|---|---|---|---|---|---|
| [`fleet-24`](../docs/results/fleet-24/report.json) | 16 | 0.9 | **Failed** | 4.8, **20.3** | 25.9 | 160 | No refusal |
| [`fleet-150`](../docs/results/fleet-150/report.json) | 48 | 1.2 | **Failed** | 18.3, **108** | 109 | 106 | **6 refusals**, and every input served. A power cut and a partition cost at most 0.67 s |

Two more had two cells, and as many machines of kind C as `statite plan` asked for. [They check the plan](sizing.md#checked-on-runs-with-cells).

| Scenario | Commit | With `--set` | Machines | Their round trip | Verdict | Pause p50, p95 | Switch p95 | Control p95 | Cost | Notes |
|---|---|---|---|---|---|---|---|---|---|---|
| [`fleet-24`](../docs/results/fleet-24-cells/report.json) | `ac37add` | `hosts.cells=2`, `fleet.ground_machines=1` | 6 | 0.8 | **Failed** | 22.8, **63.7** | 42.5 | 76.8 | 147 | No refusal. Median latency **8.3** above the floor |
| [`fleet-150`](../docs/results/fleet-150-cells/report.json) | `f83c99f` | `duration=10m`, `fleet.ground_machines=5` | 43 | 1.4 | **Failed** | 16.0, **58.5** | 34.0 | 45.2 | 119 | Every input served. A power cut and a partition cost at most 0.74 s. Median **6.1** above the floor, and nine late successors. In [an outage that nobody arranged](fleet.md#with-cells), **one refusal and a breach of promise 1** as clients saw it |

Only the logs were on a file system that drops unsynced writes at a power cut; the bases were not. `fleet-300` has no run.

Cost falls as sessions share hosts' wake-ups and syncs: about 200 to 300 µs for the demo's 3 sessions, 160 for 24 spread over six sites, 102 for the farm's 24 at two, and 106 for 150.
