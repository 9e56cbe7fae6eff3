# Judging overload in virtual time

`statite dry-run` runs the production driver, client, placement and base pacing over modelled apps and links, and counts bytes without copying them.
It shows that today's design refuses sessions in 88% of drawn scenarios whose load is 0.5 to 0.7, where it should refuse none.

## The problem

[`plane-pass.toml`](plane-pass.md) has given from 0 to 365 refusals, mostly according to how busy the machine was. It is also one shape of pass, and the design was
tuned on it. A redesign of seeding needs hundreds of shapes, and the same answer twice.

## Options

Only the last was built. The others were turned down on reading the code.

| Option | Against it |
|---|---|
| Extend `statite plan` | It follows the sky's advice with a runtime that never fails. Nothing in it passes a host over, leaps, or swaps a voter, and many of the failures below come from those |
| Extend `crates/sim` | Its oracle checks every real byte, its transfers take a drawn time, and its links have no capacity. Nearly every file would need a second mode, and its seeds would change meaning. It lends its event queue |
| A fluid model of sessions, with no protocol | Far quicker, but it would judge a copy of the rules, and would have to be rewritten with them |
| **A new crate around the real `Driver`, `Client` and `Shipments`** | It pays for every heartbeat: from 1.4 ms of a core for each second of each session |

Three things make that affordable and fair.

- **One input stands for 20 ms of real ones.** That is under the 50 ms within which a copy is hot.
- **Payloads are slices of one buffer of zeros**, as long as the real ones. So every limit in bytes (the log's cache, a client's buffer, when to cut a base) acts as on a real host, and none had to be scaled.
  What an entry really holds is kept beside it.
- **A message flows into a link over the time that it stands for.** As one burst, a piece of a base is 6 ms of a thin link, and the throttle backs off at 1.2.

The courier's `Shipments` was put behind a trait for this, with no change in what it does. The sizes and the cost of a turn are those of `statite plan`, and Winch's and Pulley's are from
[the reference app's](reference-app.md). Nothing was fitted to the runs below.

## How long it takes

One core of a machine with twice as much work as cores. All dry runs here are of the code at `a1254b2`.

| Scenario | Time | Result |
|---|---|---|
| A drawn one | 6 s on average | [Below](#where-the-design-stands) |
| `farm` | 21 s | 126 handovers, no refusal, no late successor |
| `plane-pass`, seeds 1, 2 and 3 | 5 min each | 800 handovers, no refusal, no late successor |
| `fleet`, its first 4 min | 20 min, and 3 GB | 1,012 handovers, no late successor. 11 sessions were refused, 10 of them first because their log waited for a full link, and all reopened. Its computed load of 0.02 [means little](../docs/dry-run.md#load) |

So `plane-pass` itself is within the design's reach, and its refusals on real processes most likely come from the machine.
Polling each driver at most once a millisecond, as a busy host does, took its first 10 s from 6.1 s to 3.4.

## Agreement with real runs

The aim was 15% on every link. **That is met in total in seven of eight runs, and on 99 of 161 single links.** The real runs were on that same overloaded machine, with code a few commits older, and cut down
to a few cores. Both sides had the same scenario, and `--compare` gave the dry run the real sessions' identities. A link's two directions are added up, and links with under 2% of the busiest one's bytes are left out.

| Scenario | All bytes, dry against real | Links within 15% | Refusals, real and dry | Hosts passed over as too slow, real and dry |
|---|---|---|---|---|
| `farm`, 3 sessions, 6 min | −11.7% | 16 of 26 | 0, 0 | 3, 0 |
| The same again | −2.9% | 17 of 26 | 0, 0 | 1, 0 |
| `plane-pass`, 16 sessions | −1.4% | 27 of 48 | 0, 0 | 2, 0 |
| Drawn 26, without its lost link | −2.3% | 18 of 21 | 3, 2 | 1, 0 |
| Drawn 13, likewise | +12.5% | 10 of 12 | 3, 5 | 1, 0 |
| Drawn 68, slow hosts | +5.6% | 4 of 8 | 3, 1 | 7, 1 |
| Drawn 59, slow hosts | **−31.6%** | 7 of 20 | 7, 3 | 21, 1 |
| `fleet-24`, whole, against [its published report](../docs/results/fleet-24/report.json) | Logs −0.8%, bases −1.0% | Not recorded | 0, 0 | |

The misses have three causes.

- **A stall changes a choice, and a whole base then takes another link.** In every real run here with fast hosts, the machine's stalls had one passed over as too slow. In the second farm run, the 15 bases
  that this did not affect had the same donor and receiver in both runs, and set out within a second of each other. In `plane-pass`, some real bases also came from another donor. No real run on a quiet machine has been compared.
- **Real turns cost more than the model's.** It takes 1.15 times `compute_us`. With that doubled, drawn 59 passes hosts over 21 times, as the real run did, and its bytes are 6% over.
  So a host that can only just keep up in a dry run may be hopeless on a busy machine.
- **A full-size session's log is about 10% too large, and its acknowledgements are too few.** Links that carry only a log are up to 22% over. This makes thin links look a little worse than they are.

## Where the design stands

    statite dry-run --draw 0 --count 320

The first five figures are shares of runs. The state never refused is a mean over runs.

| Load | Runs | Overload contained | No refusal | No wait over 2 s | No late successor | None refused for good | State never refused | Bases to slow hosts | Handed to a hopeless host |
|---|---|---|---|---|---|---|---|---|---|
| 0 to 0.3 | 40 | 90% | 90% | 90% | 90% | 100% | 98% | 205 of 2358 | 0 |
| 0.3 to 0.5 | 40 | 70% | 70% | 70% | 68% | 85% | 90% | 332 of 2617 | 0 |
| 0.5 to 0.7 | 88 | 12% | 12% | 12% | 12% | 45% | 61% | 411 of 5049 | 7 |
| 0.7 to 1 | 42 | 5% | 5% | 5% | 7% | 36% | 46% | 334 of 2339 | 11 |
| 1 to 1.5 | 55 | 7% | 2% | 2% | 2% | 13% | 27% | 204 of 2264 | 22 |
| over 1.5 | 55 | 2% | 0% | 0% | 0% | 0% | 13% | 142 of 1885 | 5 |

At 0.5 to 0.7, only 1 of the 40 runs without a loss had no refusal, against 10 of the 48 with one: the load after a loss counts what has already crossed a second time, and so is too high.
In the 148 runs in which some host was found too slow, 18% of all bases went to such a host.

| Sessions first refused because | At a load up to 1 | Above 1 |
|---|---|---|
| A capable host in range was still waiting for its base | 385 | 1241 |
| A capable host in range had a copy, and had not taken over | 160 | 95 |
| Most of its voters were out of reach or down | 105 | 36 |
| Its log was waiting for a full link | 4 | 7 |
| A capable source was in range, and did not serve | 4 | 1 |
| Only hosts that are too slow were seeded | 1 | 3 |

What lies behind these, in the traces that I read. `--draw SEED --trace` shows each.

- **Thin links carry several bases and several logs of one session** (seed 11). A second and a third member are seeded from the old plane while the first base is still on its way, and each learner gets the log across the link all the while.
- **A host that was too slow is forgiven after 20 s, and chosen again** (seed 16, at a load of 0.27). Its 377 MB cross twice, and each time that it is chosen, a capable host's half-sent base is thrown away.
- **A slow successor leaps over and over across the thin link** (seed 168), and is not hot until after its source has set. At loads up to 1, 92 of the 160 sessions in the second row leapt at some time.
- **The session crosses, and its majority does not** (seed 241). The new source serves with two voters in the old plane. They go out of reach before a second new host has a base and a vote, and the session stays refused
  although its state is overhead. One copy of everything is not enough: a second voter must be on the near side before the old plane is out of reach.
- **Nothing chooses.** Above a load of 1, 1,383 of 2,157 sessions were refused, 964 of them for good, and the state of 596 was out of reach.

## Wrong guesses

- I expected `plane-pass` to show refusals here. It shows none, and much gentler drawn scenarios do. Its old plane stays within reach and most of its sessions have tiny logs, which may be why.
- I expected a session on a hopeless host to be refused. It is pushed back and never refused, so the report gained the longest wait of an input.
- I expected a small session to cost less to run than a full-size one. It has as many heartbeats and inputs here, and 200 together cost three times as much each as 24 do.
- I meant to compare links by running the same scenario on both sides. Two real runs do not agree with each other that way, since a session's random identity picks its hosts.
