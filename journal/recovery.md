# Reopening after a crew has lost its majority

## The problem

In [`faults.toml`](faults.md), crews were refounded within a second of their hosts' return, and clients then waited 7 to 20 s for a copy (`57f5b54`).
The promise allows 10 s, and anything over 5 s also counts against p99.9. The next fault often came before there was a standby.

To look at only this, I kept that scenario's sky and load and gave it five faults in 95 s: every host loses power, twice; two of a crew are killed; and twice the
source is killed some 6 s after a recovery. Each row is one run on 32 cores and one disk, with the changes of the rows above it. Times count from when the last host is listening.

| Change | Two of a crew: reopened after | All: first and last reopened after | Leaps | Refusals at a next fault |
|---|---|---|---|---|
| Before, in `faults.toml` itself | 8.2 s | 7 to 10 s or more | | 15 |
| Members load in turn; a shared log is read once; a sealed member keeps its copy | 3.9 s* | 2.9 to about 8 s | 88 | 2 |
| No leap while the source works off its backlog | | 3.7 to 5.8 s† | 73 | 0 |
| The second loads when the first is hot, not when it has loaded; logs are read ahead | 1.7 to 3.7 s | 1.8 to 6.2 s | 66 | 0 |
| The newest base first, where it was the longest window | 0.2 s | 2.0 to 6.3 s | 63 | 3 |
| A load is held back before its base is known to be committed | 0.2 s | 1.4 to 5.6 s | 32 | 1 |

\* The survivor had set, so it could not serve. † Of the sessions that I traced.

The rows are single runs whose faults hit different crews, so only the trend means much. The rules as they stand are in `protocol/src/source/rebuild.rs`.

## What mattered

- **A survivor threw its copy away.** Sealing was written to be exactly a restart, which made it easy to reason about. But a copy is valid by the same
  test as a base, and that test was already made on every poll. Keeping it also spares a base load whenever a removed member is invited back.
- **Forty-eight copies were built for sixteen sessions**, from a disk that reads 1.7 GB a second, which is nine bases.
- **Every session read the whole log.** Sessions are interleaved, so sixteen of them read it sixteen times. Whole segments are now sorted by session once, and kept for a second.

## Wrong guesses

- **That loading was the cost.** With that halved, a profile showed seven cores cutting bases. Every follower had fallen behind a source that was running flat out,
  judged itself slow, and leapt, which slowed the source. Leaps also left standbys half patched when their donor was the next to be killed.
- **That a flag did what it said.** A member was told to wait only if it held a *committed* base. For the first round trip nothing is committed, so it did not wait. Two rows above
  were measured with that fault in them.
- **That leaps could simply be put off.** The simulator then found a host of a tenth of the speed, which stayed a voter with a cold copy for as long as its source was catching up (seed 52,048).
  Slowness is excused at such times, but now for only 5 s if the copy has never once reached the log's end.

## What is left

**`faults.toml` still fails**, now after the reopening. In seed 1 (`b7c1cb2`) fifteen sessions were back within 5 s of the last host. But the sky had moved on meanwhile, so every crew then wanted up to three bases at once, and those
took the disk from the standbys and from the sixteenth session. The next fault came 8 s after the hosts' return, killed the only hot copies, and cost 20 s. Since `524275c`, a base with over 4 s to go does not set out while its crew has no standby; [faults.md](faults.md) has the run after that.

Sixteen bases are 3.2 GB, so on one disk the last cannot be loaded in under 2 s. Restart, replay and the clients' backlog add about a second each. That is the whole allowance, and the standbys' loads
compete for it. Satellites would each have their own disk. Under real windows a base can be minutes old, and replaying from it takes 6% of that.

## More loads at once

A host loaded four bases at a time, which I had thought enough to keep a disk busy. But a load is mostly unpacking. It now takes one for every two cores, up to twelve (`82c6ca8`). In one pair of runs with two total power losses each, the last
session reopened after 2.2 and 7.3 s before, and 2.5 and 4.6 s after. The first came later, at 3.1 s against 1.8 in the second loss. That is weak evidence, but the promise is about the last.

## Learners were jumping the queue

The order of loading applied only to voters. A learner that had kept a base loaded it at once, so one session could read three bases while others waited for their first. Learners now wait until a voter in range is hot, unless no such voter has a base (`ffbdeb3`).
In one pair of runs with two total power losses each, the last session reopened after 3.7 and 6.6 s before, and 2.7 and 3.7 s after. The faults met different crews, so that is weak evidence. In `faults.toml` it took 4.2 s, and
the backlog until about 6 s, where p99.9 allows 5.

## One copy of every session first

A timeline of a blackout showed three phases, each waiting for the last. Twelve loads shared the disk and all ended together, with the cores idle. Then all replayed at once. Then standbys loaded while the clients' backlog was still being served.
So **more loads at once had been a mistake**: what had made four look worse was probably standbys in the same queue. A host again loads four at a time. A standby now waits until the backlog has been served, and the third member until the standby is hot (`4825e22`).

| The second of two blackouts in one run: seconds after the last host listens | Reopened, first and last | Backlog served, mean and last | Standby hot, median |
|---|---|---|---|
| Before | 3.1, 4.5 | 4.6, 5.5 | 8.1 |
| After | 2.0, 4.0 | 3.1, 4.7 | 6.6 |

That is one run of each. Standbys came sooner though they start later, since the third copies no longer compete with them. Hosts take about another second to read their logs before they listen, which counts against the 5 s too.

## Not handing a session to a host that cannot serve it

The audit had met a source that was moved because its clients could not reach it, and was then handed the session straight back. A planned move is now put off while the successor hears no client, or for 3 s after it lost the session to their complaint (`9d462c7`).
At the end of its window the source prefers any hot host that would serve. Such a successor is waited for and not replaced, since replacing it costs a base and most cuts are short.
