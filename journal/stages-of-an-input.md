# The stages of an input

The farm's median was 5.1 ms above the floor, and the promise is 3. The demo missed that by 0.2, and so ended in `FAILED`.
**[Early notes](marks-on-the-way.md#early-notes) take the stations' syncs out of the path. The demo now passes on 32 cores, at 2.4. The farm is at 4.3, and still misses.**

## Method

[Probes](stages-of-an-input/probes.patch) wrote the time at each step of an input, in every process, and a script followed one input in fifteen from end to end. A stage's figure is its mean, without the fastest and slowest tenth of inputs.
Each change had a switch, and a run changed to the next variant every second, so that all met the same machine. Two such seconds still differ by about 100 µs, and by 250 when time is stolen.
Pauses need whole runs. All runs were on a virtual machine of 32 cores with nothing else on it, and the farm's sky was twice as fast. The patch applies to the commit that brought early notes back, give or take its context.

## The stages

In µs above the light time. The farm's run had 7 s stolen, and its columns are about 400 higher than in the quietest run. Each link of the lab adds 150 of jitter on average, which the floor does not count.

| Stage | Farm before | Farm now | Demo before | Demo now | Limit, and why |
|---|---|---|---|---|---|
| The client's tick | 517 | 511 | 492 | 515 | 500, half a tick |
| Up to the source, and its wake-up | 365 | 386 | 295 | 296 | 150 of jitter |
| Two ticks together | 713 | 697 | 0 | 23 | 0 |
| The source's poll, and its wait for the rest of the tick | 141 | 139 | 46 | 43 | |
| The turns, until the live thread has them | 568 | 533 | 179 | 182 | About 50 for one session's |
| Sending the entry | 128 | 123 | 86 | 83 | About 30 for two packets |
| The hop | 322 | 327 | 214 | 211 | 150 |
| The follower's round, and the sync before | 231 | 239 | 60 | 73 | 0 |
| Its sync | 576 | 547 | 344 | 324 | 110 on an idle disk |
| Its answer | 185 | 197 | 80 | 79 | About 15 |
| The hop back | 270 | 276 | 268 | 261 | 150 |
| The commit, and sending the outputs | 213 | 210 | 113 | 108 | About 50 |
| **Until the slower station has synced** | **1,178** | **11** | **759** | **0** | 0 |
| The vouch and the release, or now the way down | 212 | 218 | 167 | 180 | 150 |
| All | 5,620 | 4,413 | 3,103 | 2,378 | About 1,400 |

The stations' stage was 256 on the way down, 340 waiting for the sync before, and 583 in the sync. Now the marks arrive 2.6 ms before the outputs.
**Nothing else is large.** Apart from the two ticks, each stage is 100 to 500 µs over its limit. They are twice as long on the farm, because a round there serves 18 sessions and every sync shares one disk.

## Each change by itself

| Change | Farm's median, ms | Demo's | Kept |
|---|---|---|---|
| None | 5.55 | 3.11 | |
| Stations do not sync at all, unsafe, as a bound | 4.44 | | No |
| Early notes, and the source syncs at once | 4.46 | 2.47 | No. It makes more syncs |
| **Early notes, and it syncs within 1 ms** | **4.40** | **2.35** | Yes |
| No two ticks together | 4.91 | 2.99 | No |
| Both | 3.74, and 3.34 in a quieter run | 2.35 | No |

These were each added to the last row, and none gained more than the noise.

| Change | Result |
|---|---|
| Turns and syncs do not wait for the rest of their tick | 3.37 against 3.34, and a sixth more syncs |
| A follower answers before it reads more packets | 3.36 against 3.34 |
| No slack on the live thread's timers | 3.96 against 3.95 |
| The live thread runs twice as many turns itself | 4.07 against 3.95 |
| A station never writes its header, unsafe | 4.01 against 3.95 |
| A source never syncs on its live thread | The demo had 2.31 against 2.35, and its hosts cost a fifth more |

## The pause

Whole runs of 46 s, with about 22 handovers each, and 0 to 2 s stolen unless said. The demo's are of its full length.

| | Pause p50 | p95 | The fence's own, p50 | Control p95 | Median above the floor | Hosts, µs an input |
|---|---|---|---|---|---|---|
| Farm before. The first run had 8 s stolen | 4.9, 4.3 | 7.1, 5.4 | 4.7, 4.5 | 12.6, 5.8 | 5.9, 5.1 | 131, 95 |
| **Early notes** | 4.7, 5.3 | 6.2, 6.3 | 4.9, 5.2 | 5.6, 6.6 | 4.3, 4.4 | 103, 103 |
| And no two ticks together | 5.9 | 7.1 | 6.0 | 6.0 | 3.5 | 106 |
| And no waiting for the rest of a tick. The relay was 6.5 late at p99 | 9.5 | 33 | 7.0 | 21 | 4.0 | 107 |
| Demo before | 5.9 | 7.9 | | 6.5 | 3.19, `FAILED` | 222 |
| Early notes, with the last switch above too | 5.6 | 7.3 | | 5.2 | 2.36, `PASSED` | 241 |

**Early notes add about 0.5 ms to the farm's pause, and make no input slower.** The pause is measured from the median, and inputs at a fence gain 0.3 ms where others gain 0.8.
The likely reason was read from the code, and not measured. A successor's first message has the rank of the fence, and no later append has offered that, so it waits for the stations' sync.
Emitting first up to the last early note, and then the rest, would avoid it. That needs a mark below the term's first, which a source may not make today.

Within one run, early notes cost the farm's hosts 1% and its stations 5%. The quiet pair of whole runs says 8% for hosts, but the lab's own cost differed by 4% between those.

**Two ticks together stay.** Without them the median just reaches 3.5, and the promise of 3 is missed all the same. The pause then grows by 1 ms and passes 7, although the slowest input at a fence is no slower, and live threads cost an eighth more.
The run in which the relay fell behind may also be the price of more packets. An operator who cares only for the median would be better off without them.

**On four cores the demo still fails,** at 4.8 where it had 5.6. Its three links' stages take 0.6 to 0.8 ms each there, since the relay and the hosts wait for cores. Two ticks together gain 0.5 on that machine.

## Stations that sync less often

A station now has 1.7 ms to spare. Starting its syncs at least 1.3 ms apart halved their number, and took a quarter off its cost and off the disk's writes. The half pass's median fell by 0.2, and its p99 by 2.4.
But the farm's p90 rose by 0.4 in one of two comparisons, and a session with no early notes would wait for up to 1.3 ms more. It should apply only to early marks, which needs a new kind of request, and whole runs to judge the pause. It was not kept then. [A station's tick](a-stations-tick.md) has what was.

## Many small sessions

In the half pass early notes take the median from 6.5 to 5.6, for 2% more on hosts and 4% on stations. The stations' stage falls only from 1.8 to 0.7, since a session of 200 inputs a second is often not busy enough for an offer.

The aim was also to find what wakes live threads there. These are the rounds of a source with 12 such sessions, which also followed 12 others, on four cores of a busy machine.

| Cause | Inputs, or their release | Turns that have ended | Acknowledgements | Appends, and their syncs | Timers and stations alone | Several at once, or others |
|---|---|---|---|---|---|---|
| Rounds a second | 200 | 480 | 360 | 310 | 310 | About 1,450 |

**No one cause is large, and nothing was changed.** The cost follows ticks, and hardly inputs. With one input a second in each of 24 sessions, hosts took 1.2 cores, against 1.5 with 200.
The reference app then still makes about 80 entries a second, presumably for its timers and for confirmations of its outputs, and together those fill every tick. Each tick costs a site's hosts about ten rounds and two syncs, and its stations two syncs.

## Wrong guesses

- **That the disk's needless writes were much of the median.** Leaving out the stations' header gained nothing. Even with no station syncing, the follower's sync was only 0.16 ms shorter.
- **That a source must sync at once for early notes,** as the first attempt did. There is time for 1 ms more, and for the offer to wait for the next append.
- **That a live thread which is nearly always busy needs two ticks together for its tail.** With cores to spare, p99.9 was 7.2 without them and 8.0 with.

## Left alone

- Seed 51000000343 failed once, in a build between two commits. A client that confirmed no outputs was congested when a voter was lost, and for 2 s had neither an acknowledgement nor a refusal. Marks played no part that the trace shows.
- A follower takes a client's hello as the sign that it is in range. A site whose clients have all left gets no early notes, and needs none.
- **Not timed with early notes:** `crossing.toml`, headsets at separate stations, a cut link between the stations, a dead station, `cost.toml`, the plane pass, and the farm at full length.
  Nor has the demo had a whole, undisturbed run of the build that was kept. Its one pass had the switches above. In `smoke.toml` on a busy machine, T1403's advisory case had 3.4.
