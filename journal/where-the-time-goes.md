# Where the time goes

The main job is to keep every session served through its handovers. The customer's 600 sessions need over 100 machines. The budget allows one attempt at that, planned for after this work on speed,
so these runs are **the largest size that one machine carries**: 24 full-size sessions (`farm.toml`, and `cost.toml` without the app's compute), and 200 mostly small ones (`plane-pass.toml`).

## Method

    docs/results/where.py --perf target/release/statite DIR scenarios/NAME.toml --duration 130s --seed N

The script reads each thread's `schedstat` and `stat` once a second, samples stacks with `perf`, and times phases from hosts' notices. `docs/results/digest.py DIR` gives the pauses.
The machine was a virtual one of 32 AMD EPYC cores with nothing else on it. All hosts, stations and the lab share its cores and its one disk. *Stolen* is for how many seconds its cores waited for its host's.
Times are in ms. Each column is one run.

## Before, at `1795fee3`

| | Farm, 130 s | Plane pass, 100 s | Cost, 45 s, sky twice as fast | Limit, and how it is counted |
|---|---|---|---|---|
| Seed, stolen | 95000, **658** | 95001, 75 | 95002, 3 | |
| Refusals | 0 | **50** | 0 | |
| Input: p50, p99 | 26.4, 112 | 63, 4,500 | 18.1, 21.4 | 12.8 of light time: ground, a hop and back, ground |
| Pause: p50, 90%, last | 24, 77, 178 | 79, 1,150, 1,330 | 5.9, 8.6, 9.6 | 3.6, one hop |
| Base cut and sent, s: 50%, 90%, last | 12, 26, 38 | 2.2, 9.9, 20 | 6.0, 15, 16 | 0.6 for one base of 190 MiB at 2,500 Mbit/s. Transfers are paced to their deadlines |
| Loaded and caught up, s | 0.87, 2.7, 5.4 | 0.03, 0.44, 2.9 | 0.08, 0.16, 0.17 | 0.09 to read 256 MiB at the disk's 3 GB/s |
| Fence to takeover | 7.0, 13, 26 | 13, 72, 181 | 4.6, 5.0, 5.2 | 3.6 |
| Gap in outputs | 11, 21, 42 | 37, 1,240, 1,380 | 4.9, 6.5, 7.0 | 3.6 |
| Hosts, µs an input | 110 | 141 | 78 | The app's turn on three copies: 47, 47 and 4 by `perf` |
| Of that: live thread, replay, run, log, transfers | 28, 40, 26, 6, 7 | 50, 48, 23, 8, 8 | 42, 7, 9, 10, 8 | |
| Stations; lab, µs | 12; 102 | 13; 123 | 24; 94 | |
| Context switches, UDP sends an input | 1.0, 0.9 | 1.5, 1.2 | 1.6, 1.7 | |
| Busiest live thread, % running, waiting for a core | 70, 18 | 50, 39 | 99, 0 | |
| Busiest log writer, % running, waiting for a core, on disk | 12, 11, 50 | 7, 12, 18 | 19, 9, 67 | |
| Disk: writes and flushes a second, % busy | 15,700, 3,000, 96 | 18,300, 3,600, 91 | 35,800, 5,400, 100 | A synced write takes 0.11 alone |
| Idle cores | 7.1 | 2.7 | 12.5 | |
| Why the last were last | The machine's host took 5 to 9 cores | Too few cores: the lab took 12.4 | A saturated live thread, and the shared disk | |

A live thread's time is flat. In the cost run the protocol took 24%, sending in the kernel 12, QUIC 10, sleeping and waking 7, the allocator 7, copying 4, receiving 3.5 and encryption 3.
Of the lab's time, 60 µs is six relay threads that poll, mostly for nothing.

## Each change by itself

Short runs, one for each figure, with the sky twice as fast. They have 6 to 14 handovers, so they rank medians and costs, and say little about a tail. Compare only within a row, since machines differ.

| Change | Scenario | Stolen | Hosts, µs | Stations, µs | Median above the floor | Control p95 | Kept |
|---|---|---|---|---|---|---|---|
| Whole ticks, `8b940e04` | Cost | 2, 1 | 82 to 70 | 23 to 24 | 5.5 to 5.1 | 9.1 to 7.4 | Yes |
| | Farm | 32, 4 | 124 to 119 | 20 to 23 | 6.7 to 5.9 | 14 to 11 | |
| Then a clients' tick of 2 ms, which also halved the relay's threads | Farm | 4, 0 | 119 to 107 | 23 to 21 | 5.9 to 5.6 | 11 to 7.8 | No |
| Or rounds 400 µs apart, which added 0.7 to the fence | Farm | 4, 1 | 119 to 113 | 23 to 23 | 5.9 to 6.3 | 11 to 9.2 | No |
| Packets of our own, `9c7d7121`, two pairs | Cost | Under 1 | 79 to 74 | 24 to 21 | 5.4 to 4.9 | 8.2 to 6.7 | Yes |
| A busy source takes two ticks together, `98733a09` | Cost | 1, 0 | 72 to 64 | 20 to 18 | 5.1 to 5.5 | 12 to 6.9 | Yes |
| | Farm | 2, 2 | 118 to 109 | 20 to 18 | 5.0 to 6.0 | 8.2 to 6.6 | |
| Shared ticks, bare marks and an early pipeline, `636a62c7`. The median pause fell by 1.7 in both | Farm | 24, 36 | 98 to 97 | 17 to 14 | 6.2 to 6.8 | 12 to 15 | Yes |
| | Farm | 25, 3 | 98 to 92 | 17 to 17 | 6.8 to 5.4 | 12 to 10 | |
| Three relay threads that share sockets, in place of six. The lab fell from 12.5 cores to 9.4 | Farm | | | | 5.5 to 5.1 | | Yes |
| Fewer writes by stations and bases, unsafe, as a bound. Two pairs, real sky | Cost | Under 1 | 58 to 57 | 22 to 21 | 4.5 to 4.2 | 10 to 6.6 | No |
| Link-time optimisation, whose build takes 847 s and not 164 | Cost | 79, 36 | 55 to 54 | 14 to 14 | | | No |

The changes to the app's compiled code and to transfers were not timed by themselves.

**Stolen time lowers the cost and raises the tail**, because batches grow. The farm's 110 µs above, with 658 s stolen, was 124 with 32. So a cost means little without it.

## After, at `db4fd50d`

The second run of each of the three pairs below, without `perf`.

| | Farm, 130 s | Plane pass, 125 s | Cost, 32 s, sky twice as fast | Limit |
|---|---|---|---|---|
| Seed, stolen | 95102, 1 | 95112, 52 | 95122, 0 | |
| Refusals | 0 | 0 | 0 | |
| Input: p50, p99 | 17.9, 20.3 | 26.7, 98 | 17.7, 21.0 | 12.8 |
| Pause: p50, 90%, last | 4.5, 5.6, 6.3 | 33, 72, 107 | 4.1, 7.0, 7.0 | 3.6 |
| Base cut and sent, s: 50%, 90%, last | 4.4, 13, 21 | 1.4, 4.6, 9.1 | 5.6, 10, 13 | 0.6, unpaced |
| Loaded and caught up, s | 0.26, 0.55, 0.68 | 0.02, 0.05, 0.57 | 0.06, 0.10, 0.17 | 0.09 at full size |
| Fence to takeover | 4.3, 4.8, 5.0 | 6.7, 12, 38 | 4.5, 4.8, 4.8 | 3.6 |
| Gap in outputs | 5.1, 6.1, 6.6 | 9.7, 19, 47 | 5.3, 7.8, 7.8 | 3.6 |
| Hosts, µs an input | 84 | 154 | 50 | The app's turns: about 30 on the farm, estimated from their earlier share |
| Of that: live thread, replay, run, log, transfers | 34, 25, 15, 6, 4 | 76, 39, 20, 7, 8 | 30, 5, 1, 4, 9 | |
| Stations; lab, µs | 17; 68 | 18; 93 | 14; 64 | |
| Context switches, UDP sends an input | 1.6, 1.4 | 2.0, 2.0 | 1.3, 1.0 | |
| Busiest live thread, % running, waiting for a core | 81, 0 | 62, 26 | 75, 0 | |
| Live threads' processor time that is in the kernel, % | 27 | 20 | 27 | |
| Busiest log writer, % running, waiting for a core, on disk | 19, 9, 49 | 9, 13, 38 | 17, 9, 39 | |
| Disk: writes and flushes a second, % busy | 33,800, 6,900, 97 | 34,900, 3,300, 99 | 30,100, 6,400, 92 | |
| Idle cores | 15.1 | 3.9 | 19.1 | |
| Why the last were last | The slowest bases all went to one host. The slowest inputs have no single cause | Too few cores. In the worst seconds the busiest live thread waited for one 38 to 44% of the time, and a link was 90% full | As the farm | |

Cutting a base and sending it are one phase here, and so are loading and catching up, since no notice falls between them. *Gap in outputs* is what a client saw around the fence.

**The farm's median input and its pause at 90% are within twice their limits, and its cost is not.** The plane pass is far from all three.

## Against `3b93b6a9`

### With early notes, at `6ed5e10a`

Three pairs in alternating order, with seeds 96021 to 96023 for the farm's 130 s, and 96031 to 96033 for 25 s of the cost run under a sky twice as fast. No run had over 4 s stolen.
Every input was served, with no refusal and no election. Every run ends in `FAILED`, for its median and for being shorter than its scenario.
Costs are µs an input while the load ran. The farm has 24 handovers, and the cost run only 2, so its pauses are left out.

| | | Pause p50 | Pause p95 | Longest pause | Control p95 | Median above the floor | Latency p99 | Hosts | Stations | Lab | Together |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Farm | `3b93b6a9` | 6.5, 7.1, 6.5 | 8.8, 8.7, 8.3 | 10.3, 11.6, 9.9 | 10.2, 10.7, 9.3 | 11.6, 11.6, 11.4 | 27.5, 28.0, 27.5 | 115, 114, 114 | 18, 18, 19 | 105, 105, 105 | 239, 238, 238 |
| | `6ed5e10a` | 4.6, 4.8, 4.5 | 6.2, 6.4, 6.3 | 6.2, 6.9, 6.3 | 4.7, 5.0, 5.1 | 4.0, 4.1, 4.0 | 18.8, 19.0, 18.8 | 80, 83, 79 | 18, 19, 18 | 68, 69, 68 | 167, 170, 165 |
| Cost | `3b93b6a9` | | | | 14.8, 14.2, 12.8 | 11.4, 11.4, 11.6 | 27.6, 27.2, 27.7 | 75, 71, 77 | 18, 18, 18 | 95, 94, 96 | 187, 184, 190 |
| | `6ed5e10a` | | | | 5.7, 4.7, 5.8 | 3.7, 3.7, 3.9 | 18.6, 18.5, 18.8 | 47, 45, 49 | 15, 14, 15 | 63, 64, 64 | 125, 123, 127 |

| Goal | Result |
|---|---|
| A pause of 7 at p95 and 10 at p99 | Met in these short runs |
| A pause of 6 at p95 | Missed, by 0.2 to 0.4 |
| A median of 3.5, and then 3, above the floor | Missed. It is 4.0 |
| Hosts' cost 0.55 times on the farm, and 0.45 without the app | Missed. It is 0.70 and 0.63 |

The report's stalls for each session-hour rose on the farm, from 27.5 in each old run to 47, 112 and 126. That was not traced.

In the second new run, hosts' 83 µs were 32 in live threads, 24 in replay, 16 in running the app, 6 in log writers and 4 in transfers. The busiest live thread ran 81% of the time, and the disk was 97% busy.
From fence to takeover took 4.3 at the median and 5.1 at worst. So [what stands in the way](#what-stands-in-the-way) of the cost is as it was.

### Before early notes, at `db4fd50d`

Three pairs in alternating order, with seeds 95101 to 95103, 95111 to 95113 and 95121 to 95123. Every input was served. Every run ends in `FAILED`, for its median and for being shorter than its scenario.
Costs are µs an input while the load ran. The farm has 24 handovers, so its p95 is the second worst. The plane pass has 200, and the cost run 7 to 9.

| | | Stolen | Refusals | Pause p50 | Pause p95 | Control p95 | Latency p50 | Latency p99 | Hosts | Stations | Lab | Together |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Farm | `3b93b6a9` | 26, 57, 2 | 0 | 7.1, 8.1, 5.9 | 12.6, 16.7, 9.1 | 13.6, 12.2, 10.5 | 24.9, 25.0, 24.4 | 29.9, 31.9, 27.5 | 119, 119, 114 | 18, 17, 18 | 106, 106, 105 | 244, 242, 238 |
| | `db4fd50d` | 4, 1, 2 | 0 | 4.7, 4.5, 4.5 | 8.2, 5.7, 6.3 | 6.6, 6.4, 7.1 | 17.9, 17.9, 18.0 | 20.8, 20.3, 20.4 | 86, 84, 83 | 17, 17, 17 | 69, 68, 68 | 171, 170, 167 |
| Cost | `3b93b6a9` | 0, 2, 0 | 0 | 6.6, 5.7, 12.6 | 8.5, 7.2, 12.9 | 14.2, 15.6, 11.9 | 24.3, 24.1, 24.3 | 27.5, 28.6, 27.5 | 78, 76, 73 | 18, 18, 17 | 96, 95, 95 | 192, 189, 186 |
| | `db4fd50d` | 0, 0, 0 | 0 | 4.1, 4.1, 5.0 | 5.9, 7.0, 7.2 | 5.7, 7.4, 6.3 | 17.7, 17.7, 17.8 | 20.5, 21.0, 20.9 | 52, 50, 50 | 14, 14, 14 | 64, 64, 63 | 131, 128, 128 |
| Plane pass | `3b93b6a9` | 42, 7, 1 | **6, 6**, 0 | 70, 49, 40 | 390, 181, 113 | 261, 247, 129 | 52, 47, 37 | 1,994, 1,050, 210 | 143, 145, 145 | 12, 13, 15 | 127, 128, 126 | 282, 285, 286 |
| | `db4fd50d` | 35, 52, 3 | 0 | 43, 33, 31 | 99, 78, 84 | 90, 81, 62 | 26, 27, 24 | 120, 98, 74 | **156, 154, 157** | **18, 18, 21** | 93, 93, 93 | 267, 265, 270 |

- Only the farm's third pair had equally little time stolen, so it is the fairest for the tail.
- **The plane pass costs hosts 8% more, and stations about 40% more.** Its live threads went from 52 µs to 78, and now do some of the log's syncs. Its hosts also have three more cores, which the lab's relay gave up, so not all of its gain is the runtime's. The relay dropped packets in all three old runs and one new one.
- The goals were a pause of 5.6 at p95 and half the cost. Both are missed: the best run had 5.7, and hosts cost 29% less on the farm and 33% less without the app.

## What stands in the way

| Of | Measurement |
|---|---|
| The median, 5.1 above the floor | The log's sync and the station's are in series, on one disk that is 97% busy. Taking two ticks together adds 0.4 to 1.0 |
| The cost | Live threads take 30 of the runtime's 50 µs, and their profile is flat. With 500 inputs a second in a session, in `half-pass.toml`, they take 160, since little is batched |
| The plane pass | Threads of hosts wait for a core, about 20 at any time, and the lab takes 9 of the 32. It needs more machines before it says much about the runtime |

## Single runs

| Scenario | Commit, seed | Stolen | Result |
|---|---|---|---|
| `source-loss`, 110 s | `f4916833`, 95045 | 1 | Resumed in 0.10 s at the median and 0.47 at worst. **Five planned pauses of 54 to 76**, all from one host within 2 s, and the relay dropped 108 packets. Not explained |
| `source-loss`, 66 s, twice | `9bcf066d`, 95045 | 1; 16 with six relay threads | Pause p95 7.9 and 12.9. The slowest resumed in 0.50 and 0.22 s. The long pauses did not come again |
| `limping` | `9bcf066d`, 95050 | 14 | Every input served, with no refusal and 25 moves from slow sources. **The slowest input took 2,187, where the scenario allows 500** |
| `faults`, 60 s | `f4916833`, 95046 | 0 | Every input served. **Four refusals broke the promise that they are rare**, three catch-ups were late, and one input waited 30 s. The relay was 5.8 late at p99, over its limit of 3. No older build was run beside it |
| `half-pass`, 82 s | `f4916833`, 95043 | 1 | Pause 5.7 at p50 and 10.7 at p95, for 231 µs |
| `dense`, 25 s | `f4916833`, 95047 | 0 | Latency 22 at p50 and 81 at p99, with no refusal, for 78 µs |
| `half-pass`, 82 s | `db4fd50d`, 95130 | **141** | Pause 9.4 and 16.7, for 235 µs, with no refusal. The relay dropped 412 packets |
| `dense`, 25 s | `db4fd50d`, 95131 | 18 | Latency 27 and 90, with no refusal and no handover, for 74 µs |
| `apps/inspection/trial.sh` | `db4fd50d`, 3085874947 | 3 | Every answer was right over 63 moves. **The pause was 11.5 at p95, and misses 10**, with a control of 12.3. Vision changed the median latency by 0.15, jobs cost 1.16 times one host's, and overlays were current 427 after the outage |

With Debian's Rust in place of rustup's, `apps/inspection` does not link: `pthread_create` and its kin are undefined.

## Faults and other scenarios

Later runs, each made once, with the whole machine. Every input was served in each, and no answer was wrong. [The page of results](../docs/results/README.md#one-machine) has the latest of each scenario.

| Scenario | Commit, seed | Stolen | Result |
|---|---|---|---|
| `faults`, 150 s | `4575be64`, 95046 | 20 | The four unjustified refusals above did not come again, and remain unexplained. The wait of 30 s was the scenario's own silent client. After a power cut of all hosts, a source took over within 0.2 s of their return, and the slowest session reopened 3 s after it, once a copy was hot |
| `station-faults`, 150 s | `4575be64`, 96001 | 1 | The slowest input took 129 to 150 after a station's death, and **600 to 887** when the station in use was frozen or cut off |
| `source-loss` | `4575be64`, 96002 | 2 | Resumed in 0.10 s at the median and **1.52** at worst. The four slowest lost their source just after their crews had changed, with no other copy hot. Pause p95 14.5, two late catch-ups |
| `source-loss`, 200 s | `e178eb38`, 95045 | 30 | 0.10 and 0.38 s. The slowest source died 28 ms after it took over. Pause p95 57.6, four late catch-ups |
| `source-loss`, 125 s | `56e083e5`, 96002 | 39 | 0.09 and 0.12 s. Pause p95 35.5, two late catch-ups |
| `source-loss` | `21bd1398`, 96003 | 5 | 0.10 and 0.52 s. **One refusal with no fault:** a base that was due in 2.0 s took 13.7, while three bases of that session were under way. Eight late catch-ups. Not traced further |
| `limping` | `56e083e5`, 95050 | 38 | **Three unjustified refusals.** Latency 57 at p99 and 2,667 at worst, under the source that runs for 10 ms in each 60 |
| `limping` | `21bd1398`, 95050 | 56 | **Eleven unjustified refusals**, under the same fault. Latency 86 and 2,949 |
| `limping` | `0600a3a0`, 95050 | 3 | No refusal. Latency 39 and 744. The next worst fault cost 247 |
| `limping`, 160 s | `89f8c36b`, 95050 | **2,339** | With nearly half of its cores taken away, the machine was overloaded from the start: 66 refusals, and waits of 95 s. It says nothing about that commit's fix |
| `slow-successor` | `21bd1398`, 96004 | 1 | Keeps every promise but the median, with no election |
| `demo`, on four cores | `21bd1398`, 96005 | 21 | Pause 21 and 88. In a quiet trial of early notes on four cores the median was 4.8 above the floor, so it fails there too |
| `demo` | `6ed5e10a`, 96040 | 0 | Passes. The killed source's sessions resumed within 0.09 s |
| `plane-pass`, 100 s, with `link_priority` | `6ed5e10a`, 96041 | **128** | No refusal or late catch-up. Pause 53 and 211, which is worse than without priority at `db4fd50d`, but with more stolen. **There were 271 moves for 200 sessions, and some sessions moved three times where two are allowed.** Not traced |

Not run on this code: `farm` and the other main scenarios at full length, `crossing`, the farm with headsets on WebSockets or with the stations' link cut, `full-station`, `slow-sky`, `large-states`, `uneven`, `starved-pass`, `lossy`, and pairs of the plane pass.
The three farm runs had no election, but come to only 2.6 session-hours.
