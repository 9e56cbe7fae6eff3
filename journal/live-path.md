# Where a host runs its turns, and what a tick costs

A live thread with time to spare runs short turns itself, and a second thread takes its place if one is long. A busy one gives them to a pool, as before.

**The aim was half the cost, and it was missed.** `cost.toml` takes about 0.9 times the processor time of `bf8c219`, and `farm.toml` about the same as it did. The farm's median fell from 3.3 to 3.04 ms above the floor.
The demo's hosts take 3.1 cores, from 4.9. 48 sessions still overload one machine. These figures include the station's one tick and the log's one sync, which came at the same time.

## The problem

With no compute, an input cost 73 µs. A prototype with real packets, encryption, syncs and Wasm cost 18 to 25, with one thread for each host and one buffer for each tick. It had no QUIC, leases, membership or bases.
A thread is charged 20 to 40 µs each time that it sleeps on these virtual machines, so the plan was to wake fewer: one arrival, one append and one sync for each tick.

## Designs

1. **Shards,** each with its own driver and sessions. Not built. Admission, shedding and bookings are the whole host's, and each shard pays for its own packets and wake-ups. Three cells stand in for it below. They also have a log each, which shards would share.
2. **The live thread takes a share of each tick's turns,** helpers take the rest, and all the entries leave together (`fb5f7db2`).
3. **The same, but a busy tick's turns all go to helpers** (the commit "Leave a busy tick's turns to helpers").
4. **No waiting for the tick's other turns.** Each report goes by itself, and the live thread runs turns only if they are few and it sleeps half the time. Chosen.

For an unexpected long turn there were two ways. Interrupting the turn and moving it needs Wasmtime's fibers, and cannot interrupt a long host call or page fault. Moving the live thread's state needs only a timer that is set and cleared, and covers every cause. That was built.

## Runs

All are single runs of `statite run scenarios/NAME.toml --duration D --seed N` on a 32-core AMD EPYC with nothing else of ours on it. *Stolen* is the seconds for which its cores waited for real ones. Times are in ms.
Cores are the hosts' under load. Runs of 65 s have 6 to 10 handovers, so their pause says little.

| `farm.toml` | Seconds, seed | Stolen | Pause p95 | Control p50, p95 | Above the floor p50, p99.9 | Cores |
|---|---|---|---|---|---|---|
| `bf8c219`, earlier runs | | | 6.4 to 9.2 | | 3.1 to 3.4 | 11 |
| Design 2, `eaeac121` | 240, from 52100 | under 4 | 9.9 | 3.6, 8.8 | **3.96**, 15.4 | 9.7 |
| The same, all clients on WebSockets | 70 | under 4 | 8.5 | 4.0, 7.2 | 4.45, 11.8 | 10.5 |
| Design 3, the machine's first run | 65, 52200 | 3.8 | 7.4 | 3.2, 5.6 | 3.56, 7.8 | 11.7 |
| Design 3 | 65, 52200 | 2.1 | 9.7 | 2.9, 6.3 | 3.40, 8.2 | 11.2 |
| With core affinity, and no turns on the live thread | 65, 52200 | 2.0 | 5.8 | 2.5, 5.3 | 3.19, 5.9 | 11.3 |
| With three cells | 65, 52200 | 2.9 | 7.9 | 3.1, 5.9 | 3.60, 7.6 | 13.5 |
| With huge pages for the heap | 65, 52200 | 1.0 | 6.0 | 2.7, 4.7 | 3.25, 6.3 | 11.1 |
| All turns in the pool, each reported by itself | 65, 52200 | 0.4 | 5.8 | 2.4, 4.5 | **2.94**, 5.7 | 11.3 |
| Design 4 | 130, 52201 | 2.9 | 7.7 | 2.6, 5.1 | 3.04, 6.2 | 11.4 |

Cores compare only between runs of one length, since many bases move in the first two minutes.

| Other scenarios | Seconds, seed | Stolen | Pause p95 | Control p50, p95 | Above the floor p50, p99.9 | Cores |
|---|---|---|---|---|---|---|
| `cost`, design 2 | 100, from 52100 | under 4 | 8.0 | 2.8, 5.3 | 2.94, 7.4 | 6.15, or 64 µs an input |
| `cost`, design 4, the machine's first run | 40, 52201 | 0.6 | | 2.2, 4.7 | 2.79, 7.4 | 6.38, or 66 µs |
| `demo`, design 2 | 50 | under 4 | 5.9 | 1.9, 4.4 | 2.25, 6.1 | 3.38 |
| `demo` without its fault, design 4, twice | 26, 52201 | 0.1 | 7.2; 8.5 | 2.2, 3.9; 2.4, 5.0 | 2.31, 5.2; 2.33, 6.1 | **3.11; 3.09** |
| The same with all turns in the pool, alternately | 26, 52201 | 0.1 | 8.3; 8.9 | 2.3, 3.3; 2.5, 4.2 | 2.30, 5.4; 2.41, 5.7 | 3.41; 3.52 |
| `dense`, design 2: 33 refusals | 130 | under 4 | 16,416 | 49, 920 | 55 at the median | 16.7, and the lab 13.6 |
| `uneven`, design 2: 23 refusals | 90 | under 4 | 5,872 | 139, 975 | 692 at the median | 17.2, and the lab 13.9 |

So turns on the live thread save a tenth on a lightly loaded host, and nothing on a busy one. `dense` and `uneven` fill the machine, and were not run with design 4. `uneven.toml` holds its four odd sessions to the promises too.

**Core affinity was removed** (`2ae467fd`). Its watchdog took 0.15 cores. The one run with it had a better tail than design 3 without, but design 4 is as good with none. The two together were not tried.

## Where the cost is

The farm has 24,000 ticks of one session each second, of four inputs each. These are `cost.toml`'s threads while no base moves, and the roofline is the prototype's.

| Threads | Cores | µs an input | Sleeps a second |
|---|---|---|---|
| Live | 3.2, and those that ended meanwhile | 33 | 15,100 |
| Log writers and cleaners | 1.35 | 14 | 30,300 |
| Turns | 0.7 | 7 | 8,600 |
| Replay | 0.55 | 6 | 7,700 |
| All of those in the prototype | | 18 to 25 | |

The app's three executions need about 4 µs, so turns and replay take three times their least.

**A source's live thread is 85 to 95% busy with nine sources and nine followers.** It was about as busy before, with larger batches. That thread sets the median. Its profile, on a busy machine, is flat:

| Sending | Receiving | Polling sessions | Handling messages | Encoding, decoding, queues | Waiting and waking |
|---|---|---|---|---|---|
| 17% | 17% | 21% | 11% | 10% | 7% |

No function of ours has over 1% by itself. The allocator has a tenth, mostly in one load of its free list, and steps that should take 20 ns take 150. That points to cache and TLB misses, but these machines have no counters to prove it.

## Smaller changes

None of these was timed by itself on a quiet machine.

| Change | What the profile had for it |
|---|---|
| Replay reads inputs in place | One allocation and copy for each input |
| An output is found without searching all unconfirmed ones | The ledger's confirmations went from about 2.7 to 2.2% of the live thread |
| QUIC's acknowledgements wait up to 1.5 ms for the next message | A packet and a round for each link and tick. It can delay the repair of a loss by as long, which was not measured |
| A poll looks only at sessions that were touched | About 1% with 24 sessions |
| Replay's reports do not wake a busy live thread | Up to 100 wake-ups a second for each follower |

Tried on a busy machine with 16 small sessions, where 3.53 to 3.63 cores was usual, and not kept:

- **jemalloc:** 3.72 and 3.74.
- **A log cache of 128 KiB,** so that memory is reused while warm: 3.61 and 3.51.
- **Huge pages for the heap:** 3.31 and 3.37, but p99 was 16 to 19 ms against 7 to 8, and each busy host held 60 MiB more. On the quiet farm they did no harm, and saved about 1%.

## An idle host

Chores get a thread only while they run, so a host that holds nothing keeps four by design, from 17. Serving metrics adds one, and so does the lab's fault injector. Checking the bases' disk starts a thread twice a second. 1,600 hosts on one machine were not tried.

## Wrong guesses

- **That cost is paid for each round.** It looked so because a full live thread batches more as load rises. With one tick, a source made 1,200 batches, 1,050 syncs and 5,800 sends a second, and cost nearly what it had. Three cells' live threads together took what one did, so most of it is paid for each session in each tick.
- **That a tick's entries must leave together.** Waiting for the last turn cost half a millisecond, since logging the first no longer overlapped with running the rest. The log writers saved nothing: with two sources at a site, they sync without a break either way.
- **That the live thread had room for a share of the turns.** I estimated 25 µs of protocol for each source and tick. It is about twice that.
- **Being wary of a copy for 500 times its longest overrun.** Every app's first turn is long, so nearly all turns went to the pool, a thread each. Now it takes two surprises within a second.

## What to try next

- **A short way through a round for a steady session.** A source is polled four or five times a tick, and each poll goes through stations, life cycle, back-pressure and Raft, in some dozens of separate allocations. The prototype keeps a few arrays.
- **Keep a follower's committed ledger off the live thread.** Every entry is applied twice on each host, once on a core that did not make it.
- **Shards with one log,** for the median and for more sources in a process. They will not lower the cost.
- Link-time and profile-guided optimisation, which suit a flat profile.

## Left alone

The adaptive interval between rounds (`live/cadence.rs`) was not measured again. `statite plan`'s cost model is still fitted to the earlier threads. A slow host is emulated by sleeping in the turn's thread, which may now be the live thread.
The slowest inputs were not traced. Several of the host's tests timed out in three runs on a machine with seven or more runnable threads for each core. Those that were run beside an earlier build on two such cores passed, in about its time. The cause was not proved.
