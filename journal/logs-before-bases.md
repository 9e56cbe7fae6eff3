# Logs go before bases

## The problem
Logs and bases shared first-in, first-out queues, and donors kept those short by probing. That takes a few round trips, cannot tell jitter or a busy host from a queue, and fails just when a link is fullest.
A dropped log then makes a follower look silent. It is replaced, and its replacement needs another base over the same link. One dry run of draw 100 passed over 21 hosts in that way, and moved 35 bases where 24 do.

## The design
`link_priority` in the sky says that routers honour a DSCP mark. It is off by default, since it is a fact about the network and not a choice.

- Only the pieces of transfers are marked, as Lower Effort. Marking logs up would need every other sender to change, and networks often clear marks that ask for more.
- Three more code points select spare routes. Under orbits most satellites on the way run no host, so relays cannot do that.
- A donor sends at the pace of its deadlines, and nothing probes. A route's window shrinks under heavy loss. Pieces then wait for it, and the next go over the next route. So a spare route is used only when the quickest is full.
- Stripes stay for thin links between planes, where there are more than four.

The emulator's link is two clocks. An unmarked packet waits by the first, and advances both. So a marked packet that is already admitted is not delayed by a later unmarked one, and the next marked one pays.

## Results
Dry runs, with refusals and late successors for each seed.

| Draw 100, at a load of 0.9 | Seeds 1 to 4 |
|---|---|
| Without priority | None. With the draw's own seed, 0 to over 5 refusals, depending on unrelated changes to the protocol |
| With priority, at first | 3 and 3, 3 and 1, 2 and 5, 2 and 2 |
| With priority | None |

The first guess about the second row was that the dry run's model of a full queue left links idle. It was a bug: a relay took its next wake-up from its next probe, and so had none. One link carried 25 s of traffic where the others had 73 to 112.

### A real plane pass
`plane-pass.toml` ran for 122 s from `start_s = 45`, without its fault, on 32 cores with nothing else of ours on them. The runs are in order. The later build also has the changes to the live path.

| Build | Seed | Refusals | Pause p50, p95, ms | Control p95, ms | Live and bulk KiB dropped | Seconds that the cores waited for real ones |
|---|---|---|---|---|---|---|
| `befd53dd` | 52400 | 0 | 33, 97 | 164 | Not counted | 1.35 |
| Parcels | 52400 | 0 | 42, 150 | 118 | 466, 2,514 | 1.02 |
| And priority | 52400 | 0 | 42, 98 | 99 | 0, 6,270 | 1.30 |
| `befd53dd` | 52401 | 0 | 26, 138 | 116 | Not counted | 0.50 |
| Parcels | 52401 | 0 | 39, 151 | 65 | 627, 584 | 0.55 |
| And priority | 52401 | 0 | 27, 71 | 67 | 9,045, 17,086 | 0.48 |

- **T22 did not show, even on the earlier build, so it is still not traced.**
- Hosts and the lab took 29 to 30 of the cores, the emulator itself dropped packets, and every run failed the check for a complete record. With a control of 65 ms or more, this machine cannot show a pause of 10 ms.
- Without priority the pause was longer than before with both seeds, though the control was shorter. The cause is not known.
- The last run dropped 9 MiB of live traffic in spite of priority. Which links did so was not kept.

### Where that pause goes
It goes to the one disk and the 32 cores that 32 hosts and the lab share. These are one run each of `b9ab5913`, for 106 s from `start_s = 55`, with priority, seed 62010 and no fault. None had a refusal, or dropped any live traffic at a link.

| | Pause p50, p95, ms | Control p95 | Latency p95 while no base moves | Hosts' cores | Seconds that the cores waited for real ones |
|---|---|---|---|---|---|
| 200 sessions | 42, 133 | 186 | 61 to 112 | 15.4 | 33 |
| With the hosts' files in memory | 14, 30 | 34 | 19 to 21 | 18.1 | 1.2 |
| One site's 50 sessions, on the disk | 4.2, **6.1** | 4.1 | 16 | 6.9 | 0.6 |

The pause is no longer than the control in the first two, so the handover adds nothing that shows. In the third, bases reached the same 500 MB/s and also overflowed links' queues.
But its links carry a quarter of the logs, so it does not show that all 200 sessions would keep 10 ms on machines of their own. The lab took 12.5 cores in the second run, and was busy on 5.

With the disk as the limit, runs with priority have given 71, 98 and 133 ms. So the 150 without it may be no more than that spread. This was not settled.

Dry runs of the whole scenario at `fac9609e`, with seeds 62040 to 62042, had no refusal or late successor. They have no jitter.

**The first real run with 3 ms of jitter failed.** It had one site's sessions, a debug build of `c3e4d839` and seed 62060, on a shared machine whose load reached 130. The first pass had no election.
During the second, the lab's relay fell 1 s behind and dropped 135,148 packets. There were 242 elections, and 23 sessions had not shown their final state when the run ended.
For 14, acknowledgements were then ahead of receipts, so the checker could not confirm that those inputs were kept. No output differed.
A build had just taken every core. Repeated on an idle machine with the same seed and a debug build, it served every input, with no refusal, election or failed check of safety. The pause was 40 ms at p95, the control 30, and the relay dropped 91 packets.

## Left alone
- Routers have one queue for all bases. Each donor orders its own, but an unhurried base from one donor still takes 15% of a link beside a late one from another.
- Bookings count a base's size before compression, and only its quickest route.
