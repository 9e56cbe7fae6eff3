# The ground holds the log's tail

**Not chosen.** It halves the median latency, but it does not shorten the pause, and it can lose acknowledged inputs in a way that today's design cannot.

## The problem

Once [both stations had to note](../both-stations-note.md) a commit before it was shown, an input crossed the ground link four times and a laser link twice. On the farm it took 24.7 ms, where it had taken 15.8.
Two ways back were prototyped.

- **Marks on the way** send the outputs down with their note, and hold them at the station. That removes one round trip to the ground, and it is what was built. [Its model](../modelling-vouches.md) has the rules.
- **The ground holds the tail** removes the round trip to a follower as well. The source sends each batch of turns down with its outputs, and both stations sync the batch itself.
  Their two disks stand in for two hosts' until Raft, which follows in larger batches, has committed it.

## What the prototypes measured

[prototype.patch](prototype.patch) has both, and applies to `b38d524f`. It handles no fault. The variable `X_MODE` chooses: `A` for marks on the way, with `X_EARLY=1` for early notes, and `B` for the tail. `crates/protocol/src/x.rs` lists the other switches.
With neither, that commit notes at one station and does not wait for its sync, which is fast and not safe.

Each row is one run on 32 cores, so differences of a few milliseconds at p95 mean little. Times are in ms, and the farm's floor is 12.8. The control is the pause's measure in seconds with no handover.

| Scenario | Design | Latency p50, p99 | Pause p50, p95 | Control p95 | µs an input: hosts, stations |
|---|---|---|---|---|---|
| Farm, 130 s | Neither | 15.8, 19.7 | 5.7, 14.0 | 6.8 | 93, 1 |
| | Marks | 17.1, 24.3 | 6.0, 7.3 | 11.2 | 100, 9 |
| | Tail | 8.2, 14.5 | 7.1, 11.8 | 11.9 | 81, 11 |
| Plane pass | Neither | 18.7, 58 | 21, 78 | 41 | 171, 2 |
| | Marks | 23.9, 122 | 25, 53 | 130 | 165, 9 |
| | Tail, tuned | 9.7, 65 | 21, 64 | 56 | 152, 17 |
| Half a plane pass, 40 s | Neither, in a disturbed run | 16.9, 22.5 | 6.6, 10.7 | 9.7 | 250, 4 |
| | Marks | 18.1, 21.7 | 5.9, 9.9 | 7.7 | 244, 27 |
| | Tail, tuned | 8.3, 9.9 | 4.7, 7.8 | 5.4 | 197, 39 |

Within the tail's design, gathering Raft's entries for 10 ms saved 19 µs an input. Letting a successor lead before it has synced saved 0.5 ms of the pause.
The whole plane pass needs 27 cores, and its live threads waited for one, so its tail says more about the machine than about a design. Pauses of 12 to 18 ms in short runs, and single holds of 170 to 340 ms at a station, were never explained.

## The rules that it would need

A batch is *settled* once it is committed and two hosts' disks can rebuild it. Marks, grants and Raft stay as they are. The model's comments use these numbers.

| | Rule | Without it |
|---|---|---|
| 1 | A batch keeps the position at which it first ran, its *origin*, and names that of the batch before | A new leader's empty entry takes the tail's first index |
| 2 | A station's *ticket* for a session is its start and a count of seals, kept only in memory. The source logs the stations' tickets, a *roster*, whenever one changes. A station starts sealed, and copies no tail | An old disk forgets a seal, and a deposed source shows again |
| 3 | An open station accepts only the batch that follows the last one that it has reached. It syncs that, and tells the source and the other stations | A gap makes shown batches impossible to adopt |
| 4 | A message leaves once every station of its roster has reached its origin, in that origin's term. Otherwise it waits for the commit and the marks. The two kinds of answer never add up | A later term speaks for a deposed source's output, or one old station hides a rollback |
| 5 | A station drops batches up to the settled origin that a note names, in the write that raises its mark | Dropping by the mark lets a new leader's empty entry erase the tail |
| 6 | Only a note whose roster has a station's present ticket opens it. A refill waits for a settled roster with that station's start | A deposed source reopens a sealed station, or an emptied one looks whole |
| 7 | A leader that was elected or has recovered logs no batch until it has adopted the tail | Its first turn replaces one that was shown |
| 8 | It first seals the last roster's stations. Each changes its ticket, finishes its syncs and returns its tail | A late batch is shown after the tail was read |
| 9 | One answer is enough if the roster has that station's present start. Otherwise all must answer with whole records, or an operator accepts a loss | A restarted station lacks a batch that it had reported |
| 10 | The leader proposes again each batch that continues its log, under its old origin, and ignores the rest. Then it logs a roster | A dead branch is appended, or hides a rollback |
| 11 | A fence says whether its source had adopted. A successor that has not synced commits nothing at the fence | A winner that hands over at once loses the tail |
| 12 | A recovery hears every station, and adopts before it asks for grants | A crew that still runs shows through an unsealed station |

These were not modelled:

- Only ordinary turns go to the ground. An upgrade or a close waits to be settled.
- No batch goes there while a voter objects, while no second host can rebuild, or when the tail is full.
- Effects, operators' answers and tombstones go by the commit, and a confirmed save waits for the adoption.
- A station whose notes would not count is sealed, and a log with no roster works as today.
- A batch that diverges is blamed on its origin's source, and not on the one that adopted it.

Two other places for the tail were considered. Adopting it before an election leaves a crew without a leader whenever the ground is silent.
Making stations voters needs adoption all the same, since two stations with an entry that no follower has refuse every candidate. It would also change every session's crew at each restart of a station.

## What the model found

[model/](model/src/lib.rs) is a crate of its own, outside the workspace, and CI does not run it.

    cd journal/ground-tail/model
    cargo test                                               # about a minute
    cargo run --release -- flaws                             # counterexamples.txt
    cargo run --release -- exhaust 26 turns=2 elections=2    # with a table of 2^26 hashes

Each of its 29 flaws has [a counterexample](model/counterexamples.txt). With none, its four properties held in 23 exhaustive searches, of up to 17 million states. These are the widest:

| Bounds | States |
|---|---|
| `turns=2 rosters=1 elections=2 old=1 late` | 17,125,891 |
| `turns=1 elections=1 fences=1 recoveries=1 late` | 14,076,063 |
| `turns=2 elections=2 fences=1 late` | 12,731,735 |
| `turns=2 elections=3 late` | 11,281,870 |
| `turns=2 rosters=1 elections=1 old=1 empty=1 restarts=1 late` | 8,540,534 |
| `turns=1 elections=1 rollbacks=1 old=1` | 8,157,428 |

Three searches were stopped with no result, two of them after 26 minutes. Those two had the bounds that the two deepest flaws need, so the rules are not shown to hold there.
700,000 random runs with more faults found nothing, but they also missed one of the flaws.

**It has a silent loss that no rule removes.** The source is lost with a tail, and both stations are put back before the tail is adopted. No host's disk is harmed.
That looks exactly like a harmless power cut of both stations, which must need no operator, so only a client that saw more can tell. With marks alone the same faults lose nothing, because two hosts have whatever was shown.
The tail is usually one of Raft's batches and its commit, and up to the lease's 350 ms if the source is cut off from its followers. Waiting for the source's own sync helps in a power cut, and not in an election.
The test `two_old_stations_lose_a_tail_which_marks_alone_would_not_have_shown` has both sides.

## Why not

- The promise that was broken is the pause, and the tail does not shorten it.
- It weakens a rule against rollbacks, as above. An operator's word about emptied stations could also give up acknowledged inputs.
- Every election would wait for the ground: for a seal, the tail and a roster's commit. An unconfirmed save would have to read the stations too.
- Stations would receive and store every input.
- It removes no rule, since today's path stays as its fallback. It was estimated at 4,900 lines and 2,000 of tests, against 1,400 and 600 for marks on the way.

It is worth another look if a median below the present floor, or a fifth of the hosts' cost, comes to matter more than that loss.
