# Moving a tick through a host in one piece

A host waits up to 300 µs for the rest of a tick, sends each peer one message, and syncs on the live thread if that has the time. Seven of a steady session's nine events in a tick no longer poll it.

This was built for `b38d524f`, which [was never released](unreleased/README.md). [The last section](#brought-back) is about bringing it back, and all others are from then.

**It saves about a quarter on `cost.toml` and an eighth on the farm, and every target was missed.**

| | [Before](live-path.md) | Now | Target |
|---|---|---|---|
| `cost.toml`, µs an input | 66 | 49 to 53 | 33 |
| `farm.toml`, µs an input | 119 | 99 to 111 | 70 |
| The farm's median above the floor, ms | 3.04 | 2.7 to 3.2 | 2.5 |
| The farm's pause p95, ms | 7.7 | 6.7 and 10.8 | 6 |
| The demo's cores | 3.1 | 2.5 | 2 |
| `dense.toml` | Collapses | Served for 20 s, with a median of 6.7 ms above the floor | Every promise |

These are short single runs on three quiet 32-core machines, whose speeds differed by about 15%. They are not alternating pairs with the earlier commit.
Each change was turned off by a temporary switch, which is not in the history. [docs/results](../docs/results/README.md) has the latest figures.

## Against the release

Three alternating pairs on 32 quiet cores, with seeds 66100 to 66102. No run had over 4 s stolen. Every input was served, with no refusal. The farm ran for 200 s, with 39 handovers, and `cost.toml` for 40 s.
These include all changes since the release, stations and [the lab's fewer polling threads](relay-threads.md) among them.

| | `bf8c219` | `7a2ed8bb` |
|---|---|---|
| The farm's pause p95, ms | 8.9, 8.0, 8.4 | 10.4, 7.0, 7.1 |
| Its pause p99 | 8.9, 8.1, 9.1 | 10.6, 7.2, 7.9 |
| Its median above the floor | 3.42, 3.21, 3.21 | 3.04, 3.02, 2.90 |
| Its slowest input, above the floor | 93, 157, 16 | 18, 11, 18 |
| Its hosts, µs an input under load | 121, 115, 113 | 100, 99, 95 |
| Its hosts, lab and stations, cores | 21.7, 21.0, 20.8 | 15.6, 15.4, 15.0 |
| `cost.toml`'s hosts, µs an input under load | 75, 72, 72 | 50, 48, 49 |

So the farm costs 0.84 times as much, where 0.6 was the aim, and `cost.toml` 0.67 times, where 0.45 was. The farm's hosts wrote 16 bytes for each byte of input, and `cost.toml`'s 8.3 to 8.6.

## What a tick costs

The last entry concluded that most of the cost is paid for each session in each tick. Varying the load at one site, with no compute and on a shared machine, showed that about half is not:

| Sessions | Tick | Hosts' cores | Median above the floor |
|---|---|---|---|
| 2 | 1 ms | 1.5 | 2.0 ms |
| 18 | 1 ms | 3.2 to 3.4 | |
| 18 | 4 ms | 2.35 | 5.8 ms |

With two sessions, a live thread is charged about 100 µs each time that it wakes. On these virtual machines a thread that has slept finds its caches cold:

| One load, among 3,000 cache lines | ns |
|---|---|
| Without sleeping | 13 |
| After a sleep | 47 |
| After waking on another core | 235 |
| Of a line that another core has just written | 250 to 550 |

So the cost follows the number of wake-ups, and the memory that each touches or passes to another thread. That would explain the flat profile.

**The roofline.** `cost.toml` has two sites, and its target is 3.15 cores. Two sites with two sessions each already took about 3. The prototype, scaled to the same hosts and ticks, comes to about 3.2, which is an estimate.
So the target needs the prototype's cost, with no QUIC and no Raft library, or a longer tick. The hosts now take about 1.5 times that.

## What each change gains

Each row is `cost.toml` for 12 s with seed 61001, and differs from the second row only as it says.

| | Commit | µs an input | Median above the floor, ms |
|---|---|---|---|
| Every switch off | | 67.7 | 2.76 |
| The first design, with four lanes and no waiting | | 55.7 | 2.62 |
| Without threads reusing the blocks that they freed last | `81bfb4b4` | 59.8 | |
| With every event polling its session | `883dcc99` | 58.7 | |
| With every sync on the log's thread | `e23f8367` | 55.7 | 2.42 |
| With one lane to each peer | `e23f8367` | 51.9 | 2.51 |
| With waiting for the rest of a tick | `e23f8367` | 49.0 | 2.58 |
| With every turn and sync on the live thread | | 43.2 | 2.99 |

The farm went from 113 µs and 2.99 ms to 99 and 2.72. Encoding a log batch where it is made (`4e8507e7`) had no switch, and was not timed by itself.

Runs differ by more than most of these changes, so the next two switched between variants every second, with seed 61003. Each cell has the hosts' cores, bases included, and the median above the floor in ms.

| | `cost.toml`, 50 s | `farm.toml`, 110 s |
|---|---|---|
| As at `e6ae0940` | 5.05, 2.74 | 9.56, 2.90 |
| Turns do not wait for the rest of the tick | 5.13, 2.63 | 9.82, 2.96 |
| Syncs do not wait | 5.32, 2.66 | 9.71, 2.92 |
| No sync on the live thread | 5.55, 2.80 | 9.86, 2.87 |
| No turn on the live thread | 5.61, 2.77 | |
| Busy sources sync on the live thread too | **4.34, 3.10** | |
| A pool thread for each 150 µs of turns, or 450, and not 250 | | 9.65, 2.94; 9.71, 3.09 |
| Only a tick's last short job wakes the live thread. Kept | | **9.05, 2.94** |
| No prefetching of jobs and reports. Prefetching was removed | 5.02, 2.71 | |

**There are two real trade-offs.** A busy source that syncs for itself saves a seventh, and adds 0.36 ms, since it reads no packets meanwhile. The median misses its target already, so it does not.
Each wait saves 2 to 5%. It adds about 0.1 ms with no compute, and nothing on the farm. Both waits were kept.

## The slowest inputs

Two farm runs of 100 and 110 s were traced, with a sampler that noted which threads waited for a core or the disk.

| Cause | Evidence | Outcome |
|---|---|---|
| The log's cleaner went through every extent for each new segment, holding a core. It grows with the log, so it shows only after a minute | It was on the core in 76 of about 94 waits of over 1.5 ms, in 12 s | Fixed in `e6ae0940`. Stalls fell from 308 an hour to 68, and the control's p95 from 8.8 ms to 4.7. The machine and the emulator changed too |
| The cleaner still held a core | 16 such waits in the second run. Its search for missing segments took quadratic time | Changed, and not measured again |
| The whole machine stopped | For 29 and 31 ms, and the sampler with it | Not ours |
| Syncs of 9 to 15 ms | Each ended together with 1 to 4 MB of reads | **Open.** The log's reads do not slow down for the disk's queue as bases' writes do, but that was not proved to be the cause |

The second run had 24 handovers, and two of them fell in one stalled second. That made its pause p95 10.8 ms, with a median of 5.3.

In the first run a source's stages took, in µs:

| | Waiting in the socket | A round | A tick's turns | From append to synced | Of that, the disk |
|---|---|---|---|---|---|
| p50 | 76 | 77 | 421 | 752 | 396 |
| p99 | 815 | 404 | 1,042 | 2,089 | 1,108 |

## More sessions, and larger inputs

- **24 sessions are about the most for one machine.** Their median is on either side of the 3 ms limit, and 32 in two cells had 3.11. No run showed every promise kept.
- `dense.toml` refused no client in 20 s, where its hosts took 17.9 cores. An earlier run, with a dearer emulator on a slower machine, had a median of 29.5 ms and a refusal. Neither ran to the end.
- `uneven.toml` now leaves its four odd sessions out of the timing promises. It still fails: in 15 s it had two refusals and a median of 12 ms.
- Inputs of 64 KiB went from about 500 and 370 a second to 550 and 570, in two alternating pairs on a shared machine, once their arrival was reported at once. The window of 256 KiB is the limit now.
- An idle host's four threads are counted by `audit/cases/idle_threads.py`.

## Tried, and not kept

These ran on a shared machine, without being committed.

- **Pinning.** 18 small sessions took 3.69 cores unpinned, 3.93 with the live thread pinned, and 3.79 with each host on two cores. One core for each host took 3.04, with far worse latency.
- **Huge pages.** For the code, 1.47 cores against 1.49. For the heap, on a quiet machine, 54.6 µs against 55.7.

## Not built

- **Shards with one log.** Each shard would pay a tick's fixed cost again. In the last entry three cells cost a fifth more, with no better median. Shards would still let one process serve more sources.
- **A flat buffer read in place, and an array of acknowledgements.** Encoding and decoding are about 4% of a source's live thread. Going round the Raft library would save about a seventh of a follower's, and would write its rules twice.

## Wrong guesses

- **That polling was the cost.** Leaving out seven polls in nine saved 5%. Probably the first event of a tick brings the session into the cache, and the later ones were cheap.
- **That prefetching would hide what other cores had written.** It gained nothing.

## What to try next

A source's live thread on the farm is still 80 to 90% busy. QUIC has about 20% of it, system calls for packets 17%, and polls 14%.

1. Datagrams of our own between hosts, in place of QUIC's streams. The estimate is 6% of the cost, and 0.1 ms.
2. Ticks that are aligned between stations, so that nothing need wait for the rest. Hosts sent 44,000 groups of packets a second, where about 24,000 would do.
3. Link-time and profile-guided optimisation, which put the hot code in fewer cache lines.
4. `io_uring`, so that a busy source's sync needs no second thread and does not stop its rounds.

## Left alone

- `lossy.toml` was not run again. A link now starts with one lane, and gets four only once it has lost packets.
- `statite plan`'s cost model is still fitted to the earlier threads.
- A session that uses workers is polled for every event.
- With five to eight runnable threads for each core, three of the host's tests failed once each: two sources were fenced, as too slow and as unheard, and one effect came late. The cause was not proved.

## Brought back

It returned in `8b940e04`, with the log's new batches and [the cache of blocks](block-cache.md) turned on. Outputs now wait at the stations, so a tick has three more events: two answers and a word of release.

- Those are routine too, if an answer only raises the mark and no effect or call is owed. The source then sends what has been noted, and nothing else.
- A routine event used to send Raft's messages at once. Now it only marks the replica, which sends once in the round. The test for being steady also runs once, against what the last poll left.

One run each on 32 quiet cores, with a sky twice as fast and about ten handovers. Times are in ms.

| | Hosts, µs an input | Median above the floor | Control p95 | Pause p50, worst | Busiest live thread | Stolen, s |
|---|---|---|---|---|---|---|
| `cost.toml` before | 82, and 78 on another machine | 5.50 | 9.1 | 5.8, 9.0 | 98% | 2 |
| After | 70 | 5.13 | 7.4 | 5.3, 7.4 | 97% | 1 |
| `farm.toml` before | 124 | 6.7 | 14.2 | 8.8, 20.7 | 90% | 32 |
| After | 119 | 5.9 | 11.4 | 6.3, 9.1 | 93% | 4 |

So it gained about an eighth on `cost.toml` and 4% on the farm, which is half of what it did then. The farm's first run was disturbed, so its tail shows nothing. The parts were not timed apart again.
The busiest live thread stayed saturated: it turned what it had saved into more and smaller rounds. [The host's tick](the-hosts-tick.md) goes on from there.
