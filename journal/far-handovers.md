# Far handovers

When the successor is far away in the mesh, a voter near it takes the third seat at the fence, and the log also travels through a forwarder at the site for about a second.
The first turns a pause of three hops into one hop, and the second turns that hop into the 4 to 7.5 ms of the way down and up.

## The problem

Two hosts over one site can be 80 ms apart in the mesh. After a plain fence the successor's voters are both on the far side, so an input crosses once to reach it and twice more to be committed.
On two of the five shells in [placement.md](placement.md), no choice of hosts kept the forecast p95 under 21 ms.

## Options

All three are in the product, as the values of `sky.far_handovers`. A site may have no forwarder, and *prepared* is also what *forwarded* becomes while one is down.

- **Plain**: nothing is done.
- **Prepared**: the best that we found without the ground. It cannot beat one hop, since the log's end has to get there.
- **Forwarded**: prepared, and copies of the log and the fence go through the site.

The forecast's p95 of the pause, from light time alone. `cargo run --release -p statite-sky --example shells`, with no flag, `--prepared` or `--forwarded`, at `5c34578`:

| Shell | Plain | Prepared | Forwarded | Bases per hop, in that order | Through a site | Ground bytes |
|---|---|---|---|---|---|---|
| 32 × 50 (reference) | 3.1 ms | 3.1 ms | 3.1 ms | 1.84, 1.84, 1.86 | 2% | +0.0% |
| 72 × 22 | **21.5 ms** | 9.0 ms | 7.4 ms | 2.06, 2.55, 1.78 | 38% | +0.6% |
| 34 × 34 | 7.5 ms | 7.3 ms | 7.3 ms | 2.06, 2.08, 2.08 | 4% | +0.1% |
| 36 × 20 | **24.4 ms** | **11.8 ms** | 8.9 ms | 1.89, 2.24, 2.19 | 56% | +0.7% |
| 12 × 49 | 3.1 ms | 3.1 ms | 3.1 ms | 1.52, 1.52, 1.52 | 0% | +0.0% |
| `crossing.toml`, by `statite plan` | **232.8 ms** | **80.0 ms** | 5.6 ms | 2.37, 2.89, 2.71 | 92% | +1.5% |

With forwarders, `statite plan` says yes on the pause for all five. On 72 × 22 they also change the chains: a session hands over 1.6 times as often, so it takes 39% more bases an hour than plain does.
A forecast of 8.9 ms leaves only 1.1 ms for the runtime, so expect 36 × 20 to miss in a real run.

Real runs of `crossing.toml` at `5c34578`, side by side for ten minutes, each with 4 sessions of 16 MiB and 400 inputs a second. **The machine was badly overloaded by other work**, so only the medians mean anything,
and those only beside the control's. The tails, up to 500 ms in all three, are left out.

| | Far handovers | Their pause, median | Control, median | Latency above the floor, median | Bytes on the ground links |
|---|---|---|---|---|---|
| Plain | 16 | 123.5 ms | 12.5 ms | 8.9 ms | 550 MB |
| Prepared | 16 | 63.2 ms | 12.7 ms | 8.4 ms | 547 MB |
| Forwarded | 20 | 13.8 ms | 12.3 ms | 8.2 ms | 573 MB, of which 4.4% is the forwarder's |

The default is plain, because forwarders have to be deployed, and the reference shell gains nothing from either.

## Why it is built this way

**Both routes carry every message.** The alternative was to move the hosts' connection to the ground and back. That has to detect a dead forwarder and switch at the worst moment, and it gives one congestion
controller two round trips that differ tenfold. With a sealed copy, the receiver takes whichever comes first, and a dead forwarder is just a copy that never came. The price is the log's bytes twice, for a second.
The alternative was not built, so this is reasoning and not a measurement.

**The third voter is swapped at the fence itself.** With three voters, only one side of the fence has a near one. Swapping earlier or later makes one source commit through the other for a while:
over the mesh that is 160 ms an input, and through the site it needs the forwarder to stay up. So the source commits the joint crew with its own near voter, and the entry that ends it is the last before the fence.
Source and successor are a majority of the old crew, the joint one and the new one.

That is a new rule, so [the model](fence.md#is-it-safe) has it. Every property holds with `fences=1 elections=1 swaps=1` (1,695,295 states) and `surveys=1 fences=1 swaps=1` (646,143).
Adding `turns=1` to the first was stopped unfinished at 18 GiB. The simulator gives one seed in four hops of 20 to 80 ms, and a forwarder that dies, or repeats and delays copies.

## What failed

- **Old heartbeats put off an election.** In seed 4721, delayed copies of a dead source's heartbeats went on resetting a voter's election timer, and a client was refused. The real transport drops such repeats, but the rule was wrong all the same.
  A message that a later one has overtaken no longer counts as a sign of life. Then 12,000 seeds passed, that one among them.
- **A restarted forwarder cost an election, and 0.94 s.** One real fence in 81 was never taken, 60 ms after a forwarder came back. Reading the code found two faults that together explain it, and each now has a test.
  Messages sent while the forwarder was away were not counted in their flow, so the next copy overtook them and left a gap in the successor's log. The entries that travel with the fence should have filled it,
  but Raft ignores an append that begins before the follower's commit, and a far follower's commit is usually ahead of what its source has heard.
- **Placement preferred an outage to two far hops.** Without forwarders, the plan for `crossing.toml` waited for a later host while another was in range, and served only 99.3 to 99.7% of the time.
  That also flattered the alternatives: prepared was forecast at 35 ms, since a hop across a gap has no pause. Such a gap is now priced out. The plans of the farm and the fleet did not change.

## Runs

**None of these can judge the limit of 10 ms.** Other work kept the machine at up to six times its cores, and sessions had 16 MiB and 400 inputs a second. Every run served every input and kept every promise of safety.

| Scenario | Commit | Handovers | Refusals | Far pause, median | Control, median | Ground bytes | |
|---|---|---|---|---|---|---|---|
| `crossing` | `5c34578` | 76, 70 of them far | 0 | 17.6 ms | 16.8 ms | +3.2% | The forwarder cost 1.1 of 275 µs an input |
| `crossing-faults`, 18 faults | Before `6267097` | 81 | 0 | 16.6 ms | 13.9 ms | +3.8% | One fence lapsed, as told above |
| The same | `dde8139` | 86 | **65** | 17.1 ms | 19.2 ms | +4.2% | Refusals came in two spells, 58 of them with no fault in force, while hosts' loops stalled for up to 0.4 s |
| The same, at a higher priority | `5c34578` | 81 | 0 | 15.4 ms | 16.0 ms | +3.3% | Every session resumed within 0.29 s of each fault |
| `sparse-shell`, three times as fast | `5c34578` | 73 | **55** | | | +16% | The link emulator itself ran a second late, beside 1,584 host processes |

## What remains

For the last minute before a far fence, a source has one near voter and the far successor. If that voter stalls, nothing hides it as [a second near one would](two-prompt-followers.md), until the far round trip ends.
If it is judged too slow, it is replaced by a far one for 20 s, and each input then takes that round trip.
