# Speed against `58693543`

`b21491ba` has [a station's tick](a-stations-tick.md), [staggered crews](staggering-crews.md), [a cheaper live thread](a-cheaper-live-thread.md) and [the work on stalls](stalls-with-no-fault.md), and many fixes of bugs.

**Stations cost 40 to 45% less. On the farm and the plane pass, the pause is no shorter, and hosts are no cheaper.** In the plane pass hosts cost 2 to 5% more in every pair, and one new run had the worst pause of all six.
The pause did fall where one site's sessions move together, and in a drain: see [each change by itself](#each-change-by-itself).

## Method

    cargo build --release --locked -p statite
    target/release/statite run scenarios/NAME.toml --duration 130s --seed N --out DIR
    docs/results/where.py target/release/statite DIR scenarios/NAME.toml --duration 130s --seed N

The machine was a quiet virtual machine of 32 cores, AMD EPYC, whose one disk all hosts, stations and the lab share. *Stolen* is for how many seconds its cores waited for its host's.
Each scenario had three pairs, the old commit first, on seeds that nobody had used: 82501 to 82503 for the farm, and 82511 to 82513 for the plane pass. The second pair ran under `where.py`. No run is left out.

Times are in ms, and costs in µs an input. Hosts' cost is that while the load ran. These scenarios' stations are threads of the lab, so the report counts them with it, and only `where.py` parts them.
Every input was served, with no refusal. Every run ends in `FAILED`, for its timing and for being shorter than its scenario.

## The farm

Each run has 24 planned moves and no other, so p95 is the second worst.

| | `58693543` | `b21491ba` | Target |
|---|---|---|---|
| Stolen | 1, 9, 2 | 3, 2, 1 | |
| Pause p50 | 4.5, 5.0, 4.7 | 4.6, 5.0, 4.4 | |
| Pause p95 | 5.5, 6.3, 6.0 | 6.4, 7.2, 5.3 | 6 |
| Longest pause | 6.5, 7.0, 7.5 | 6.7, 7.9, 5.6 | |
| Switch p95 | 5.3, 6.5, 6.2 | 6.5, 6.6, 5.5 | |
| Control p95 | 5.0, 6.8, 6.1 | 6.4, 6.3, 5.1 | |
| Median above the floor | 4.21, 4.44, 4.24 | 4.19, 4.16, 4.04 | 3 |
| Slowest input | 35, 35, 29 | 40, 45, 27 | 100 |
| Stalls for each session-hour | 115, 548, 254 | 270, 269, 123 | |
| Hosts | 85, 91, 87 | 90, 90, 85 | 55 |
| Stations, second pair | 18.2 | **10.1** | 9 |
| Lab with stations | 94, 92, 91 | **84, 84, 83** | |

## The plane pass

The old report [counts elections as handovers](bugs/k2813-elections-count-as-planned-handovers.md), so the pause here is from `handovers.csv`: the rows after 55 s that go from the first plane's hosts, 0 to 7, to the second's, 8 to 15. Each run has 200.

| | `58693543` | `b21491ba` | Target |
|---|---|---|---|
| Stolen | 14, 1, 7 | 1, 1, 5 | |
| The pass's pause p50 | 25, 21, 24 | 19, 28, 23 | |
| The pass's pause p95 | 63, 47, 76 | 65, 63, **280** | 10 |
| Longest pause | 99, 86, 116 | 122, 95, **348** | |
| The report's pause p95 | 62, 47, 76 | 65, 63, 280 | |
| Switch p95, from the report | 53, 27, 24 | 27, 33, 219 | |
| Control p95 | 61, 45, 58 | 36, 45, 43 | |
| Median above the floor | 11.6, 9.2, 10.2 | 7.7, 8.6, 9.5 | |
| Slowest input | 190, 142, 164 | 189, 171, 370 | |
| Elections | 68, 4, 0 | 0, 0, 0 | |
| Moves from a source judged too slow | 0, 0, 0 | 0, 0, **35** | |
| Packets that the relay dropped for overload | 133, 63, 602 | 0, 0, 0 | |
| Hosts | 156, 156, 160 | **161, 163, 164** | |
| Stations, second pair | 22.8 | **13.6** | |
| Lab with stations | 122, 122, 123 | 113, 114, 115 | |

The elections went with [a fix to the lab](bugs/t2812-elections-as-the-load-begins.md), so not all of the better control and median is the runtime's. The first and third old runs also had more stolen.

**The 280 is one burst.** At 64 s, 35 sessions left as too slow, with pauses of 263 at the median. The five worst all left host 5. The other 165 moves had 59 at p95.
Such a burst came in three of ten plane passes of `34297772` and later commits with the lab's relay as it is. The other two had 26 and 78 s stolen, and 65 and 47 such moves; in the latter, sessions went back to the plane that was setting.
It came in none of four runs of `58693543`. That is too few runs to call it a regression, or to rule one out. It was not traced, and whether the moves cause the wait or only follow a stall is not known.

## Where the time goes

The second pair. Each cell has `58693543` first and `b21491ba` second. [The earlier table](where-the-time-goes.md) says how the limits are counted.

| | Farm | Plane pass | Limit |
|---|---|---|---|
| Input: p50, p99 | 17.2, 19.7; 17.0, 19.1 | 22.0, 53; 21.4, 56 | 12.8 |
| Pause: 50%, 90%, last | 5.0, 6.3, 7.0; 5.0, 6.4, 7.9 | 21, 42, 86; 28, 54, 95 | 3.6 |
| Base cut and sent, s | 4.5, 16, 29; 4.4, 7.6, 16 | 1.2, 4.5, 9.2; 0.8, 3.8, 9.5 | 0.6, unpaced |
| Loaded and caught up, s | 0.25, 0.61, 0.66; 0.22, 0.48, 0.63 | 0.01, 0.04, 0.41; 0.01, 0.05, 0.58 | 0.09 at full size |
| Fence to takeover | 4.6, 5.1, 6.7; 4.4, 4.8, 5.6 | 5.7, 9.6, 19; 5.6, 9.1, 17 | 3.6 |
| Gap in outputs | 6.2, 8.2, 9.3; 6.0, 6.7, 7.6 | 9.6, 17, 35; 9.8, 17, 30 | 3.6 |
| Hosts | 90; 89 | 150; 159 | The app's turns |
| Of that: live thread, replay, run, log's writer | 33, 27, 19, 6; 32, 27, 19, 6 | 78, 34, 18, 9; 79, 36, 20, 9 | |
| Stations, lab | 18, 70; 10, 69 | 23, 91; 14, 94 | |
| Context switches, UDP sends an input | 1.59, 1.45; 1.25, 1.53 | 2.25, 2.37; 1.91, 2.43 | |
| Busiest live thread, % running, waiting for a core | 83, 0; 81, 0 | 70, 19; 71, 18 | |
| Live threads on disk, and waiting for a core, at any time | 0.7, 0.2; 0.7, 0.2 | 4.2, 3.1; 4.3, 3.0 | |
| Busiest log writer, % running, waiting for a core, on disk | 18, 9, 49; 19, 8, 49 | 10, 11, 64; 11, 11, 59 | |
| Disk: writes and flushes a second, % busy | 31,400, 6,000, 98; 30,100, 6,500, 99 | 45,000, 3,100, 99; 42,900, 3,000, 100 | |
| Idle cores | 14.2; 15.2 | 4.1; 4.1 | |
| Why the last were last, in the new run | The slowest second had idle cores, an idle link and ordinary writes, and was not traced | In the three worst seconds the busiest live thread waited for a core 28 to 33% of the time, and a link was 70 to 96% full | |

## What stands in the way

| Of | Measurement |
|---|---|
| The farm's cost of 55 | Running and replaying the app take 46, and the live thread 32 |
| The farm's median of 3 | Not measured apart. The one disk is 99% busy, with half of the cores idle |
| The plane pass's 10 | The disk is part of it, and not all: see below. With half the sessions and half the links' capacity, `half-pass.toml` had 10.0 at p95, with a control of 6.9, in one run of 80 s |

The plane pass at `b21491ba`, seed 82513, once each. The runs with `--set lab.base_dir=/dev/shm` and `lab.log_dir` lasted 80 s.

| In memory | Stolen | Pause p50, p95 | Switch p50, p95 | Control p95 | Median above the floor | A typical second's p99, before the pass and in it |
|---|---|---|---|---|---|---|
| Nothing, without the burst's 35 moves | 5 | 21, 59 | 8.6, and 219 with them | 43 | 9.5 | 30, 64 |
| Bases | 0 | 19, 45 | 6.4, 27 | 28 | 7.2 | 25, 46 |
| Bases and logs | 1 | 14, 57 | 5.7, 20 | 19 | 4.9 | 23, 34 |

Without the disk the median above the floor halves, but the pause stays far above 10. In that run the lab's relay was itself 13 late at p99.9, so it does not show whether cores, links or the relay make the rest.
The shorter runs also have fewer seconds of seeding in their control.

## Each change by itself

One run for each figure, before and after on the same machine and seed. Compare only within a row.

| Change | Scenario, seed | Stolen | Before | After |
|---|---|---|---|---|
| The fixes of bugs, `58693543` to `34297772` | Farm, 60 s, sky twice as fast, 82101 | 3, 4 | Pause p95 8.3, hosts 96, slowest input 41 | 6.6, 96, and 144 beside a sync of 76 |
| | `full-station`, 102 s, 82102 | 30, 7 | Pause p95 20.7, hosts 41 | 18.4, 41 |
| | Plane pass, 90 s, 82103 | 1, 26 | Pause p95 61, hosts 156 | **143**, 154, with 48 elections and a burst of 65 moves |
| Staggered crews, `ab9559fa` | `full-station`, 102 s, 82202 | 5, 1 | Pause p95 21.6, longest 83 | **11.1**, 19 |
| | Plane pass, 80 s, 82203 | 1, 1 | Pause p95 76, with a trial of the lab set to poll as usual | 75 |
| A drain's fences before its bases, `a7a747a1` | `full-station`, 16 s, host 0 drained at 8 s, 82402 | 11, 6 | Pause p95 380 | **10.7** |
| | The same, 82403 | 4, 2 | 153 | **16.9** |
| One thread for a station, `dee6f507` | Farm, 60 s, sky twice as fast, 82301 | 0, 0 | Stations 19.0, control p95 5.6 | **10.0**, 4.8 |
| | `full-station`, 25 s, 82302 | 0, 0 | Stations 14.4, control p95 15.5 | 12.6, 15.7 |
| The log's cleaner, `a0eca803` | Farm, 60 s, sky twice as fast, 82301 | 0, 0 | Hosts 87, control p95 4.8 | 94, 5.5. So short a run hardly cleans |
| The live thread, `9ee107bf` | Plane pass, 80 s, 82401 | **78, 28** | Hosts 161, pause p95 218 with a burst of 47 moves | 161, 85. Too much was stolen to judge the pause |
| Thin link-time optimisation, not kept | `cost`, 15 s, 82303 and 82304 | 0 | Hosts 46.0, 41.2, and a build of 181 s | 45.7, 44.8, and 247 s |
| A relay and load that sleep, not kept | Plane pass, 80 s, 82203 | 1, 1, 1 | Control p95 44, lab 11.7 cores | With a higher priority 94 and 8.8. Without it 362, and 179 refusals |

The farm also ran for 300 s on seed 7201, at `8c616b23` and at `60d64d47`, on two different machines. The cleaner read 14.4 GB and then 0.7, and the slowest input took 95 and then 40.

## Whole runs

One each of `bd01ce70`, with 3 to 7 s stolen. Every input was served, with no refusal or election, and every verdict is `FAILED`. `half-pass.toml` cannot pass, since it expects 750 handovers and its sky makes 400.

| | Pause p50, p95, worst | Control p95 | Median above the floor | Slowest input | Hosts |
|---|---|---|---|---|---|
| `farm.toml` | 4.8, 7.4, 11.8 | 6.3 | 4.05 | 33 | 81.5 |
| `full-station.toml` | 7.6, 13.6, 23.7 | 13.7 | 6.00 | 54 | 41.8 |
| `half-pass.toml` | 4.7, 9.0, 15.5 | 7.5 | 5.44 | 53 | 237.5 |
