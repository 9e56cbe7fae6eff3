# Slow successors

A host that replays only a little faster than inputs arrive takes minutes to work off the backlog that builds while its base
is on the way. One that is slower never does, and it may well be the nearest.

[`scenarios/slow-successor.toml`](../scenarios/slow-successor.toml) sends every second handover to a host that manages 5,000 or
4,600 turns a second against 4,000 inputs, past a nearer one that manages 3,400. It has [passed once](#two-more-changes), and failed twice since on latency.

Runs were on virtual machines with 8 AMD EPYC cores and nothing else on them; the machines differ, so the control is given
too. Sixteen sessions do not fit one, so unless it says otherwise a row is a single run of

    statite run scenarios/slow-successor.toml --set sessions[0].count=2

which is four sessions. Rows with about 40 handovers add `--duration 270s --set expect.handovers=36`.

## Making a host exactly that slow

A `speed` multiplies the time that a turn really took. To leave 15% of headroom it would have to be tuned to each machine, and it
would multiply every preemption by about fifteen. So `hosts.capped` gives each turn a least duration instead. Like `speed`, it
slows turns only: hashing, cutting and restoring run at the machine's own pace, which flatters pages.

## Replay, pages, or either

At `50bec47`, with `--set hosts.protocol.catch_up=…`. Bytes include the bases that were spent on finding out that a host is too slow.

| Rule | Handovers | Catch-up p50, max s | MB per handover | Refusals | Pause p95, ms | Control p95, ms |
|---|---|---|---|---|---|---|
| `replay` (the remedy absent) | 40 | 0.07, **27.2** | 514 | **4** | 4,784 | 6.9 |
| `pages` | 39 | 0.54, 4.05 | 485 | 0 | 10.3 | 8.0 |
| `either` | 39 | 0.87, 3.49 | 471 | 0 | 12.6 | 10.6 |

I expected pages to cost bytes. Replay cost more, because sessions that missed their fence seeded further hosts. `pages` and `either`
cannot be told apart here, since nearly every leap is one that both make. `either` stays because of
[thin links](plane-pass.md), where a fast host's leap took 11 s.

## How it got there

| Commit | Change | Catch-up max, s | Pause p95, ms | Control p95, ms |
|---|---|---|---|---|
| before `748aaab` | | 17.6 | 18.2 | 7.9 |
| `0dd6c9d` | Leap again after a leap that gained nothing; compress leaps | 3.0 | 28.9 | 4.5 |
| `f35dd25` | The protocol says which replay is urgent; no leap under 150 ms | 5.8 | 10.2 | 8.1 |
| `205e9ae` | A copy that needs 60% of a thread does not share one | 4.6 | 22.9 | 14.9 |
| `50bec47` | Nothing that matters here; the same noisy machine as the row above | 3.5 | 12.6 | 10.6 |

- **One leap and no more.** A leap was made only if the backlog was longer than the last leap had taken. But the first leap
  is the slowest, and leaves a backlog of just its own length, so there was never a second. Up to three in a row may now gain nothing.
- **A trap of our own making.** Some fences waited their full 1.5 s for a successor that stayed 20 ms behind. The host guessed that a
  replay was urgent from its being small. A copy that fell behind got larger orders, which went to the patient pool, which kept it behind.
- **The floor of 150 ms** stopped leaps over 40 ms of backlog, but those had been hiding the same pool's effect on the last stretch
  of catching up. Hence the fourth row. Two runs of it gave 4.6 and 3.5 s, so the limit of 4 s is met narrowly at best.
- In the second row a host aborted when a leap overtook a cut. `36cdad7` fixed that, and it has not recurred.

What remains is the slow host's own queue. At 87% load it adds 1 to 2 ms to median latency, which the pause of a move onto it
includes, and it is slow to work off the inputs that waited for the fence. Moves off it pause 4 to 5 ms, and moves onto it 8 to 11.
Median latency was 2.7 to 4.0 ms above the floor, against a limit of 3.

Each source finds out for itself that a host is too slow, at the price of a base, and forgets after 20 s. That was about four in
ten of all bases. [Trials](processor-time.md) have since replaced that.

## All sixteen sessions

On eight machines (`--machines … --set fleet.ground_machines=2`). Their network lost and delayed packets whenever bases flowed; see
[lossy links](lossy-links.md).

| Commit | Handovers | Catch-up max, s | Refusals | Pause p50, p95, ms | Control p95, ms |
|---|---|---|---|---|---|
| before `748aaab` | 68 | 37.1 | 4 | 17.3, 1,746 | 34.1 |

## When every host is too slow

[`all-too-slow.toml`](../scenarios/all-too-slow.toml) passes (`f35dd25`). All four sessions' clients were pushed back, none was refused,
and all 959,968 inputs were served, with the right final state. With the library's usual buffer of 128 MiB nobody is pushed back, and
the run fails: inputs just wait, for 8 s in the first version of the scenario. That version slowed hosts to 0.03, where they turned out
nearly to keep up, and it expected no back-pressure, so it passed without showing anything.

The sessions made 18 useless moves among the equally slow hosts. A source that is outrun leaves for any hot member, without asking
whether that one is faster. Each move cost some 20 ms beside seconds of backlog, so I left it.

## Short notice

[`short-notice.toml`](../scenarios/short-notice.toml) moves a full-size session five times to a host that has nothing of it.

| | Slowest move | MB per move | |
|---|---|---|---|
| Before `748aaab` | 2.05 s | 280 | |
| Compressing when the link is the limit | 1.68 s | 199 | Passes |
| The same with `--set sky.link_mbit=300` | 8.17 s | 199 | Fails, as it should |

The first run failed for another reason: it asked for five moves in a minute of orbit time, and the promise about hiding allows one. The
scenario's sky now runs six times as fast, with the same real times.

## All sixteen, on one machine

All sixteen sessions on one machine with 32 cores, at `ff997a7`: no refusal in 72 handovers, pause p95 10.24 ms beside a control of 9.4, median latency 3.67 ms above the floor, and catch-up of up to 12.4 s.
So it still fails, on three counts. Eight sessions leap over one link at once, which probably makes each leap too long for a host with 15% to spare.

## Two more changes

| All sixteen sessions, 32 cores | Catch-up max, s | Pause p95, ms | Above the floor p50, ms |
|---|---|---|---|
| As above, on another machine | 12.4 | 10.24 | 3.67 |
| [Bases go one after another](seeding.md#one-base-after-another) | 3.96 | 12.03 | 2.96 |
| And two batches in flight (about `62cc51f`) | 2.98 | 9.28 | 2.70 |

A source used to wait for each batch's report before it sent the next. Those two wake-ups, which I estimate at 0.1 ms for each millisecond of turns, are nothing to a fast host. They would take a host at 87% to about 95%, where its queue
is several times as long. The catch is a batch that stops short, whose successor must then run nothing; a third of the simulator's seeds now make entries small enough for that to be common.

That run passed, by under a millisecond. [Two later ones](past-runs.md) caught up in time too, but paused 11.8 and 18.4 ms.

At `18ad9f3` it paused 12.4 ms, and one catch-up took 4.83 s. That copy leapt five times, and the last two left it no nearer than the third had. Leaps that gain nothing are given up only after three.

A leap takes about half a second however little has changed, and leaves 0.15 to 0.3 s to replay. Whether that is worth another leap was judged by one window's forecast, which is mostly noise when replay gains only 15%. It is now judged by the smoothed load, against 1.5 s and not 1.2 (`5b94819`).
At `b1e9dab` the slowest catch-up took 3.42 s, with 64 leaps where a run just before had 90. The pause was 11.3 ms, so it failed on that alone. At `bcaf44b` it was 3.49 s with 77 leaps, and the pause and p99.9 both failed.

With [the lookout](a-lookout.md) it passed at `d226bc2`: 9.85 ms, and 3.24 s. A trial just before, with another seed, had one catch-up of 4.17 s.
At `f03329a` it passed again, with 9.7 ms and 2.86 s.
