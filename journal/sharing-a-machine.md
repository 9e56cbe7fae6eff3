# Twelve hosts on one disk and one scheduler

## The problem

After [the first round of work on the tail](tail-latency.md), the farm paused 11.0 ms at p95 and `source-loss.toml` 12.3, and the control was as bad. I had put that down to a disk that "stops once a second", and to longer stalls
of unknown cause. The first of those was wrong.

Figures are from one virtual machine with 32 Intel cores. Its speed drifts by a fifth within minutes: one build gave 1,335 and 475 stalls per session hour in two runs, two minutes apart. So
a short run can show a cause in a trace, but only a factor of two or more between runs means anything.

## Where the time goes

A temporary patch timed each step on every host, in 60 s of `source-loss.toml`.

| Step | Count | Over 2.5 ms | Over 4 ms | Over 8 ms |
|---|---|---|---|---|
| A round of the live thread | 3,096,000 | 63 | 19 | 1 |
| A batch of turns, from order to report | 988,000 | 454 | 252 | 85 |
| **A sync that a client waits for** | 440,000 | **22,005** | **4,776** | 312 |

The disk serves requests in batches, one batch at a time. Fitting each batch's length to what was in it, in the busiest ten seconds, gave:

| Request | A second | µs each | Share of the disk |
|---|---|---|---|
| A piece of a base, 256 KiB | 1,983 | 140 | 28% |
| A flush | 4,410 | 57 | 25% |
| Freeing 512 KiB | 640 | 152 | 10% |
| A frame of a log | 6,271 | 13 | 8% |
| A log file's modification time | 3,057 | 14 | 4% |

With 7% for the batches themselves, it was 82% busy. That sky needs a base for every session on every host that rises, which is 400 MB/s on average and 800 at times. A sync makes three trips to the disk, and
often waits for the one before, so it meets that queue about five times.

## What was kept

**The disk's interrupt core no longer sleeps** (`fd2097a`, in the lab). The stall of 4 ms each second was, by the traces, a kernel thread, `kdamond`, which cannot be interrupted. Leaving that core empty had made it that thread's favourite,
and every flush passes through the core. With a thread of the lab's yielding there, a probe's worst sync in a second of light load fell from 2 to 12 ms to 1 to 3. The kernel thread now delays one host at a time, twice a second.

**Live and background threads keep to different halves of the cores** ([since replaced](a-core-and-a-queue.md)). Even with fifteen cores idle, this kernel put a third of the live threads' wake-ups on a busy one.

| `source-loss.toml`, 52 to 60 s | Stalls over 10 ms, per session hour |
|---|---|
| Any core | 2,484, 1,169, 2,197, 1,599 |
| Half each | 1,100, 1,242, 1,091 |

[A fixed division had already lost](tail-latency.md#5-cores-that-stop) on a full machine, so this one gives way. Two ways to do that were built.

| Who decides that a side is crowded | The first pass of `plane-pass.toml`, which fills the machine |
|---|---|
| Each thread, by its own waiting (`03d4c3c`, removed in `1b91b18`) | Median 12.4 ms above the floor, and 103 refusals in 115 s. That build also had the small slices below |
| **The process, by the sum** | Median 9.1 ms in 60 s, beside 9.5 with no division at all. The p99 was worse, 346 ms to 130; minor threads were then left undivided (`30c201b`) |

Hundreds of replays each waited too little to leave, and together they waited a great deal.

**Freeing a base waits for a quiet disk** (`3d0fb8a`), judged against the quickest slice of the same file, unless under 8 GiB are free. **A segment's header goes with its first frame**, which had been a second sync four times a second on a busy host.
**A learner's syncs wait 20 ms**, not 3. These are too small to tell apart here.

| Whole `source-loss.toml` | Pause p95, control p95, ms | Stalls per session hour | Refusals |
|---|---|---|---|
| `7c2230f`, before | 12.3, 12.0 | | 0 |
| Small slices (`03d4c3c`) | 30.0, 18.6 | 3,118 | **7** |
| About `1b91b18` | 11.6, 13.2 | 1,466 | 0 |
| `3d0fb8a` | 10.4, 11.7 | 1,045 | 0 |
| `e0b0e5f` | 20.6, 11.1 | 1,091 | 0 |

The last two builds differ in nothing that touches the tail. In the last run one stall of 20 ms fell in a second in which both sites were handing over, and p95 is the eighth worst of 156.

## What failed

- **Slices of 64 KiB** (`8c39bc0`, removed in `d2383e0`). In three runs of 60 s, two had a fifth as many syncs over 4 ms. But a host has one slice outstanding, so by my estimate a busy disk gave it 130 MB/s where its deadlines needed 210. The short runs
  had only put work off, and the whole one missed windows. I was also reading old records on that machine meanwhile, which will not have helped.
- **Real-time priority** for the live threads ended their waiting, 0.04 cores from 0.3. One round then took 797 ms, probably spinning on a lock whose holder it had displaced. It also needs a privilege.
- **Keeping all the live cores awake** made rounds a little shorter, and syncs 70% longer, in one pair of runs. The disk is probably served by the same physical cores.
- **Link-time optimisation** took the build from under a minute to eight. Cost was 64.9 and 60.6 µs with it, and 60.6 and 61.3 without.
- **Blaming the hypervisor's reclaiming of free memory.** It does happen, and makes fresh memory cost 2 ms a MiB. But only about a tenth of the stalls fell within 40 ms of it, which is chance.

## Not built

Clients could send their inputs to the successor too, just before a fence. But the farm's best tenth of pauses are already within 0.8 ms of the hop, and outputs would wait for that hop all the same. What is above it is the control's.

## What is left

Under `source-loss.toml` a probe that does nothing but sync saw over 10 ms in 13 seconds of 292. A pause looks at one second, and the limit is on the worst 5%. So on this machine that scenario sits on its limit, whatever the runtime does
short of writing fewer bases.

The farm has a bottleneck of its own, and that one is the runtime's. Its sky puts 15 to 21 sources on one host for minutes at a time. With up to 13 on each host, median latency was mostly 2.2 to 2.8 ms above the floor. With 15 or more it
was over 4 ms for tens of seconds, and the worst input of each second then took 8 to 11 ms more (`e0b0e5f`). The likely cause is that host's one live thread, which was already 85% busy at the start of `cost.toml`, with sources spread over more hosts. Placement does not see it:
a host's measured load is its apps' time alone. The next step is to count that thread in the load, or to give a host several.
