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
