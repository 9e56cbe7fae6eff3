# The disk that a copy needs

A busy host saves a new base once a log has grown by half the state, where it used to wait for all of it. The pool of files
that are kept for reuse now holds at most 2 GiB.

## The problem

The plan counted 589 MiB for a copy with 256 MiB of state: two bases and a log as long as the state. A machine of the fleet has 8 GiB
for logs. The aim was 350 for `disk_mib_per_copy` on `farm.toml`.

Except [at full size](#at-full-size), all runs are of `farm.toml` for its ten minutes, with state, ring, input rate and the limits on logs and the pool at an eighth, on a
machine that was overloaded by other work. The last two also had segments of an eighth. Sizes are multiplied by eight again.
**The runs say nothing of latency or of the cost of an input.** All three broke the promises on pause and latency.

| MiB a copy, on the process that took most | Bases | Log | Share of the pool | All | The whole machine, GiB |
|---|---|---|---|---|---|
| Before | 193 | 185 | 63 | **442** | 30.4 |
| After | 204 | 131 | 10 | **345** | 26.7 |
| After, once a host could have cells | 201 | 113 | 24 | **338** | 26.6 |

These come from listing the directories every few seconds. The report's own key was 443 in the first run and 332 in the third, and did not exist
in the second's build. The second run had 29 refusals in four bursts, while the machine's load average was over 100 and the emulator
up to 0.5 s late. The others had none. At full size a base takes 186 MiB, a little less than eight small ones.

**Most of my guesses were wrong.** There are never two bases for every copy: a host already saved one at a time, and deleted the old one
at once. A copy on the farm lives for a median of 197 s, so few logs reached the state's size, and few bases were ever saved.
So the plan was a third too high, and every byte saved on logs costs bases that were not taken before. And a seventh of the disk was the pool,
which kept all that the machine had once needed.

## Options

I replayed the first run's 292 arrivals and departures in a model, with bases of 176 MiB and logs of 1.1 MiB/s. It gave 455 where the run had 442.

| A base is saved after, MiB of log | Pool, GiB | MiB a copy | Bases saved | Freed, GiB |
|---|---|---|---|---|
| 256 | any | 455 | 32 | 0 |
| 256 | 2 | 412 | 32 | 17.5 |
| 128 | any | 395 | 228 | 0 |
| 128 | 2 | 337 | 228 | 13.5 |
| **A share of 1,536, from 128 to 256** | **2** | **335** | **188** | **15.3** |
| The same | 1 | 327 | 188 | 25.2 |
| The same | 3 | 351 | 188 | 9.2 |
| A share of 1,536, from 160 to 256 | 2 | 364 | 153 | 15.0 |
| A share of 3,072, from 128 to 256 | 2 | 340 | 159 | 13.4 |
| The longest log first, while a host's logs average over 96 | 2 | 398 | 110 | 15.5 |

Neither change is enough alone. The last row fails because all of a host's sessions share one log, which is reclaimed oldest first until half of it is
garbage. Its size follows the oldest entry that anyone needs, and not the average, so staggering the saves does not shorten it either.

The shared budget spares the saves of the last few sessions on a host that is leaving a site, with no need to ask the sky. A larger one would spare
more, but it is for each process, and a machine of the fleet runs several. With 1,536 MiB, `statite plan` gives the fleet's fullest log disk 5.1 GiB, and 4.2 with none.

No rule on durability changed. An old base goes only when a newer one is durable and committed, and a log is trimmed only to a base that two voters have reached.

## At full size

In [three alternating pairs](past-runs.md#before-and-after-cells), 200 s of the farm took 324, 323 and 315 MiB a copy. That is a third of the scenario's length, so its peak may be higher.
Ten minutes of `dense.toml` took 405, in an overloaded run where some copies were minutes behind.

## What it costs

**Processor time.** Saving a full-size base took its thread 0.4 to 0.7 s, and a host's first took about 1.1 s. The model's 156 more saves
are therefore 1 to 2 µs for each of the farm's inputs. Cutting into the memory of the last cut, as transfers do, gained nothing:
7.2 s for nine saves, against 7.0 without. I took it out again.

**Freeing.** [The pool](a-scrapyard.md) exists because freeing blocks stalls this machine's disk, and now some are freed again. Whether that shows in the pause is
not measured. `lab.scrap_mib` sets the pool's size for such a comparison.

Sharing a pool is only for hosts that share a disk, as in the lab. A satellite's own pool is used up before its disk grows.

## Left alone

- A replica that restarts does not count the log that it finds, so that log can reach twice the limit.
- A member whose log advances, but more slowly than the source's, holds up everyone's trimming. Only one that has stopped is given up on, after 30 s.
- A donor cuts and packs a base for each newcomer, and could keep that as its own for the price of writing it. The farm has more transfers than saves.
