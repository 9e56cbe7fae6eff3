*This is about commit `b38d524f`, which [was never released](README.md).*

# Judging hosts by the service that they give

A source compares how long an input waits on its own host with how long it would on each follower, and moves if the difference is large and lasts. [The rules](../../docs/protocol.md) are in the protocol.

## The problem

A host that was slow and alive kept its sessions ([T21](bugs/t21-limping-source-keeps-the-session.md)). There were two rules for disks and two for processors, each with its own threshold, and none for stalls or links.

## The choices

Only the chosen options were built.

| Question | Chosen | Why not otherwise |
|---|---|---|
| Who judges | The source, which then fences | Followers could call an election, but that costs a pause and leaves a copy to mend. Elections still deal with silence, which a source cannot report |
| Against what | Another member of the crew | Any fixed limit either misses a host that adds 50 ms, or fires everywhere on a busy machine |
| Whose links are slow | Followers ping each other, only while the source seems late | From the source, its own slow links look like everyone's. Trying a move to find out would move every session when all links are slow |
| What is normal for a link | The sky's light time | The least round trip seen so far never notices a host that lagged from the start |
| When to go | Once the avoidable waiting adds up to 240 ms | One fixed delay is too slow for a bad host, or too hasty for a mediocre one |
| The client's own latency | Not used | It includes the client's link and backlog, which no move helps |

The two rules for disks are gone, but for a source that is out of range. **The speed trials stay,** since they judge a host before it has a base, when it has given no service. So does the rule for a copy that needs 97% of a core.
So this is not the single rule that I set out to find. Election timeouts also keep their own measure of stalls, with a longer memory.

## Results

`limping.toml`, with real processes on a quiet machine of 32 cores. Each is one run.

| Build | p99, ms | Worst, ms | Refusals |
|---|---|---|---|
| The first rules, with fixed election timeouts (`c53b23a4`). Faults and gaps were cut to 4 s | 3,627 | 8,061 | 42 |
| The final rules, with [fitted timeouts](../fitting-timeouts.md) (`62c5f18f`) | 19.6 | 439 | 0 |

In the second, the worst waits were 439 ms for a source that heard nothing, 356 for a throttled one, 306 for a lag of 40 ms, and 283 for a stutter of 50 ms. No follower's fault made any input wait 100 ms.
That run still failed two ordinary promises. The worst of its seven planned pauses was 11.3 ms, and its median was 3.12 ms above the floor.

What each part gains, in dry runs of four uneven sessions on seeds 11, 12 and 13, with fitted timeouts:

| Switched off | p99, ms | Worst, ms | Bases |
|---|---|---|---|
| Nothing | 76, 80, 54 | 393, 902, 345 | 38, 39, 32 |
| The source's leaving | 1,287, 1,409, 187 | 3,119, 3,127, 1,605 | 40, 35, 30 |
| Judging followers | 72, 47, 50 | 393, 764, 408 | 26, 27, 22 |
| Keeping the only standby, and waiting 2 s for a sync | 68, 66, 54 | 393, 764, 345 | 42, 39, 34 |
| Fencing during a turn | The same as the first row | | |

So nearly all the gain is the source's leaving. **Replacing followers cost 45% more bases and gained nothing here,** because each fault ends after 8 s and none overlaps another. It is kept for faults that last, where a second one would find the crew with no sound majority.
Keeping the standby matters on other seeds: see below. A dry run's turns go on while their host is frozen, so it cannot show the last row. On real processes, a session with long turns had left one stall later than the others.

## What failed

- **A source blamed its followers for its own stalls.** After each one, their reports were old and their logs seemed late, so none could take a fence. Time in a stall now counts against no disk or peer.
- **Evicting a throttled standby did more harm than the throttling.** It was avoided for 20 s, and the next fault found nobody in range to take over: waits of 8.7 s, and refusals. Then a host with seconds left in range counted as its substitute, with the same result.
- **Sessions came straight back,** within 15 ms, from a host whose own fence was due. As a follower the slow host had no queue, and looked well.
- **A backlog hid its cause.** A long queue takes long on any host, so the ratio fell below two.
- **A factor of two was too little on a saturated machine.** 252 fences for slowness came within a few seconds of the start of an overload. The factor now rises to four. That overload was not run again.
- **Leaving after one long stall** saved a second stall of 280 ms, but on a busy machine tests then saw sessions move. A single stall is now left to the election timeout.
- **Counting overdue hellos as waiting** left a source that heard no client within 450 ms, in place of about 900. But on a slow link, a client's hellos to its source queue behind its own inputs. Every source then seemed to limp, and the client was refused. It is in `62c5f18f`, and was removed after the runs above.

## What is left

- A source that suddenly lags by 150 ms, and is not deposed, needs a round trip to learn of it and a hop to fence. In 24 dry runs of four sessions at `04dea91f`, none had a refusal or a p99 over 71 ms, and five had an input of 510 to 691 ms. Those of the kind that I traced had this cause. See [T350](bugs/t350-lagging-source-of-a-slow-session.md).
- A source whose link to the ground alone is slow or cut is moved only by its clients' complaints, after about 0.9 s.
- Lag across the thin links between two planes is taken for a queue.
- A host's cells do not share their findings.
