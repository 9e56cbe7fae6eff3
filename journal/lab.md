# The lab: faults on real processes

The promises are judged from outside, on the production host. That pulls against two needs: a fault must land on
a phase that lasts a few milliseconds, and some faults are in things that only the host's process can touch.
Nothing here was a trade-off with two sides worth building; the options were dropped by reasoning, as said below.

## Landing on a phase

- *Watch the host's notices and then send a signal.* A fence is on the wire microseconds after its notice, so the
  fault would always be "after the fence".
- *Have the host kill or stop itself at the phase.* This was the first plan. It is exact, but only for the host that
  enters the phase and only for signals. "Cut the successor off at the fence" cannot be said.
- **Hold the host still, and let the lab strike.** The rig reports that a trap has sprung and blocks the live thread until
  the lab disarms it. Any fault can then hit any target at any phase, and each fault is still written once.

A crew change is trapped when the joint crew is applied and not when it is proposed. A source that is killed at its
proposal has not sent it, so nothing would have been tested.

## Power loss

SIGKILL loses nothing that was written, so it cannot catch a missing sync. Dropping writes only from the moment of the fault
cannot either. So the rig keeps every write in memory until its sync, for the whole run, and discards what is unsynced when
a file is closed. That costs a copy of each write, so it is done only in scenarios that list a power loss.

## Leaving nothing behind

A handler cannot run after SIGKILL. A host that exits when the lab's socket closes covers most of it, but a frozen host
reads nothing, and the parent-death signal removes no files. So the hosts share a process group, and a shell outside it
waits for its input to close, kills the group and removes the directories. Ordinary endings use the same path, so every
run tests it. `crates/cli/tests/run.rs` kills a lab that has a frozen host.

## What is measured

- There was a `warm_up` whose inputs were not timed. It went before the first run: the promise leaves out only faults. Now
  the lab waits until every session answers, and then times every input.
- The one exception is the request for the final state's digest, which hashes all of the state in one turn. Timed, it would
  add a stall to every session and its own length to any pause near the end.
- Cost is all the processor time that host processes ever used, starting included, so short runs overstate it. It is read
  from each process's clock just before it is reaped, which is how killed hosts count.
- Hosts with a speed above 1 run at 1. Scaling every speed down by 1.3 would need the app's work to shrink too, which
  would flatter the cost.

## What the first fault runs found

These ran on a machine with a load average of 50 to 110 on 32 cores, so they say nothing of pauses. The starvation was useful:
projections fell behind and leapt all the time, which two of the bugs need. The list in `scenarios/faults.toml` was cut into
10 or 12 pieces of about a minute, each with two sessions of 8 MiB.

| Seed | Inputs/s, sky | Safety violations | Other findings |
|---|---|---|---|
| 1 | 200, 12 times | none | A refusal after a pair of members was killed; one successor hot 3.0 s before its source set |
| 2 | 1,000, 12 times | none | Four hosts aborted; refusals after three single faults, and after the aborts |
| 3, after the fixes | 500, 6 times | none | None, pause and latency aside |

The third row has a slower sky and half the rate of the second, so it does not by itself show that the fixes work.

**Leaps waited for each other for ever** (`7eeeb2f`). In the first run of 16 full-size sessions, a successor began a
leap at 10.3 s and never ended it; its source set, and the client was refused. The first guess was starved courier threads.
But a donor takes at most four cuts at a time, and a cut of a copy that is itself leaping waits for that leap. Two hosts that
leap from each other's sessions fill each other's slots, and their pulses keep every request alive. This was found by reading,
not from a stack dump. A copy that waits for state now declines cuts.

**A cut outlived a leap** (`d0bd6df`). It was finished on the new instance, which panicked. It now fails, and the
asker tries again. The simulator could see neither bug, since both are between a host's threads.

**No standby just after a fence** (`f55dffa`). Placement took the old source to be the new one's standby, but it
can set 1.2 s after the fence, and the new source changes no member for the first 0.6 s. The standby that outlasts the old
source is now seeded before the fence. `statite plan` gives the same number of bases with and without this: 223 for
`baseline.toml`, 216 for `farm.toml`. The first version also did it in passes shorter than a seeding, and failed a forecast test.

**A second lost to a dead source** (`5193051`). The winner of an election, if out of range, chose the host that had
just died as its successor, and took the usual second to find it silent. Voters now have 300 ms to answer after an election.

One limit stays. With two hosts in range, a fault on the source before a newly needed standby has its base leaves nothing hot
in range, and the refusal that follows counts as a violation. Killing the source together with a learner is also judged as a
single fault, which is stricter than the promise.
