# Seeding

Bases and live traffic share laser links whose queues are first in, first out. When a plane sets, many hosts
send at once, and none knows what the others are doing.

`crates/transfer/examples/seeding.rs` runs real couriers, stores and QUIC through the emulator: 2.5 Gbit/s, 4 ms a hop, 20 ms
of queue, 1,500-byte packets. A small packet crosses the same link every millisecond; "late" is its delay beyond light
time. States are 60% random, 30% repetitive and 10% zero, so 256 MiB takes 174 on the link. The machine was shared,
with other work paused for each run. Every row is a single run.

## The crowd

Six donors each send ten bases of 24 MiB across one link, with deadlines from 2.75 to 5 s. That needs two thirds of the link.

| Sender | Took | Packets overflowed | Live late: p50, p99, max ms | Deadlines missed of 60 |
|---|---|---|---|---|
| Unscheduled (`Settings::scheduled = false`) | 3.4 s | 176,316 | **15.5**, 20.5, 21.3 | 6 |
| Scheduled; throttle grows on what was granted (`0aac6db`) | 5.3 s | 4,358 | 0.5, 16.9, 23.2 | 2 |
| **Scheduled; throttle grows on what was sent** (`927b9be`) | 4.4 s | 0 | **0.6**, 5.7, 17.2 | 0 |
| An earlier run of that throttle | 5.9 s | 0 | 0.5, 3.8, 53.4 | 8 |
| That throttle, with deadlines from 6.6 to 12 s | 10.9 s | 0 | 0.4, 2.9, 6.7 | 0 |

So this crowd is at the edge of what the courier can do, and one with room to spare leaves live traffic alone. The worst
delays are single packets; I did not separate the link's queue from the machine's own stalls.

There are two layers, because a donor can plan only what it knows of.

**The schedule** gives each of the donor's own shipments, earliest deadline first, the rate that ends it with 30% of its time
to spare, within 80% of every link on its route. Trickling alone is wrong when memory limits the number of cuts: the
requests that wait for one would have their time spent by others. So while any waits, those running go at full speed.

**The throttle** deals with other hosts. Loss is no use as a signal, since by then live traffic has waited 20 ms, and links
lose packets anyway. It uses a probe's round trip less the sky's light time, which also keeps a change of route from looking
like a queue. Only the quickest of three probes counts. I tuned it against a fluid model of one link, which stays as its unit test:

| Rule | Senders | Link used | Longest queue |
|---|---|---|---|
| Grow by 2% of itself and 0.5% of the link each round (`684d950`) | 5 | 91% | 5.8 ms |
| Creep, and speed up after 20 calm rounds | 2 | 69% | 18.0 ms |
| Creep, and speed up once past the share that it backed off *to*, plus a ninth | 2 | 79% | 14.6 ms |
| Return quickly to near the share that it backed off *from*, creep, and speed up only beyond it (in a scratch copy of the model) | 2 | 96% | 2.8 ms |

The middle two failed alike: after a deep cut they were already accelerating when they reached the link's capacity, and
overshot into another deep cut. The last is CUBIC's shape, found again the slow way. With sixteen senders it still reached
6.6 ms, so the start went from 25% to 15% of the path and the greatest growth from 30% to 12% a round. The model first had an
unbounded queue, in which sixteen senders starting together never recovered, as their feedback came ever later. It now drops at
20 ms, as the links do; a link with seconds of buffer would need a rule for probes that are overdue.

The crowd then showed what the model could not. A donor that was waiting for its cut or its processor had been *granted* its share, saw no
queue, and grew; then it sent at the grown rate. A share now grows only while it is really used.

## One base

| 256 MiB, from asking to durable and in memory | Took | Processor, both hosts | Live late: p99, max ms |
|---|---|---|---|
| Urgent | 2.4 s | 3.2 s | 1.3, 4.5 |
| Urgent, 0.1% loss | 1.6 s | 2.4 s | 0.7, 1.4 |
| Within 10 s | 5.2 s | 3.0 s | 0.8, 3.2 |
| Leap, 500 pages changed: first round, second round | 1.15 s, 0.27 s | 1.2 s, 0.34 s | 1.0, 2.3 |
| Leap, 8,000 pages changed: first round, second round | 1.09 s, 0.31 s | 1.2 s, 0.49 s | 0.8, 1.4 |

Loss does not make it faster. Urgent runs took from 0.96 to 2.4 s, and processor time moved with them second for second.
I had expected hashing and compression to be the cost. In a profile of the first three rows they were 8% of the couriers'
time, and the kernel's clearing of fresh pages was 29%, mostly for the cut: on this virtual machine, memory that has not been
used lately takes about a second for 256 MiB. The same explains a leap's first round. The aim for a round was 100 to 200 ms, so
both rounds miss it. Keeping one cut's memory warm on each host would trade 256 MiB for that second; it is not done.

## Decisions without a contest

- **The file is the stream.** The donor compresses once, and the receiver stores what it gets. The hash is over uncompressed
  pages, so the receiver does decompress, even when it only stores.
- **LZ4 must save an eighth**, on one sample page and then on the chunk. It was a third, until [thin links](plane-pass.md) and [the shared disk](tail-latency.md) said otherwise. Random chunks cost a sixty-fourth of an attempt.
- **A cut is freed as it is sent**, so a trickle holds half a state on average.
- **A leap ends with a seeded hash of all memory.** Page hashes are 64 bits and unkeyed, and clients choose much of what
  is in the pages. The seed is drawn after the cut. XXH3 is three times as fast as BLAKE3, and the successor is stopped meanwhile.
- **Each transfer has its own pulse**, instead of relying on the connection. One second of silence covers a dead host,
  a one-way partition, a lost request and a lost cancellation alike.
- **No resuming.** A broken transfer starts again from a fresh cut, which also shortens the replay after it.

## One base after another

Each base used to trickle at its own least rate, so the ten that a site sends to one host all took the whole 20 s. Each arrived 20 s old, and all ten cuts were in memory throughout. A host with 15% to spare
cannot replay that, so they all leapt, at the same moment and over the same link.

Sent one after another at the sum of those rates, they load the link and the disk exactly as before, and each is a tenth as old (`f2791db`).

| | Side by side | In turn |
|---|---|---|
| `slow-successor.toml`, longest catch-up | 12.4 s | 3.96 s |
| `farm.toml`, leaps | 56 | 3 |
| `farm.toml`, longest catch-up | 2.6 s | **9.4 s**, then see [the results](past-runs.md) |

The farm got worse at first (`b10b69a`). A base that was alone on its link still trickled for half a minute, or was overtaken again and again by earlier deadlines, and I had meanwhile made copies slower to leap.
A base now takes at least 15% of its path, and keeps its place unless another is late (`632a4fc`).

**A faster log made a new burst.** Once old log could be read quickly, ten sessions caught a returning member up at once, and `source-loss.toml` dropped 12,767 packets from full queues. They now take turns (`7c12ab7`), and two runs since dropped none and 3,316. What a source still has in memory is not paced, and may be the rest.

## Two ways in which a base was wasted

**It was overtaken at the finish.** One standby in a farm of 221 seedings took 5.2 s to get hot, and no other took over 1.9. The next base is cut when the last has a quarter of a second to go, and among those that had been cut, the earlier deadline went first. So
a base that had come first with a later deadline lost its place to four others in turn, each time with a few megabytes left, and arrived 27 s old. Cuts that are on time now keep their order (`f29eace`). The rule's own comment had said so all along, and no test did.

**Its learner was dismissed.** Advice on who is upcoming depends on whether the successor is hot, and on a full machine that flickers. Each flicker dismissed a learner, and the next advice invited it back, with nothing of its base. Hosts that had fallen 150 ms behind
also leapt, which made the machine fuller. A learner now gets two seconds' grace (`1dc6bc4`), and a copy that has been hot replays anything under 0.8 s (`9b050a3`).

| The start of `plane-pass.toml` | Seedings | Members sealed | Leaps |
|---|---|---|---|
| `7c2230f`, 60 s | 349 | 146 | 64 |
| `30c201b`, 30 s | 203 | 11 | 3 |

Two hundred seedings are needed. The first run is twice as long, so the rows overstate the gain.
