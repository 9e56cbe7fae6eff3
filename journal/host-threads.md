# Which of a host's threads may wait

## The problem

A source's lease lasts 350 ms and a pause may last 10. A host runs many sessions, and nearly everything
they need can take longer than either: a turn may run for a second, unmapping 256 MiB holds every `mmap`
in the process, a disk can stall, and an outside service can hang.

## Options

These were compared by reasoning. Only the last was built.

1. **A task or thread for each session, doing everything.** Sessions then share sockets and log syncs
   through locks, and a session's own long turn still stops its heartbeats.
2. **One thread for the protocol and for turns.** It is the cheapest, with no hand-off at all. But one
   app that loops costs every session on the host its lease, and that is ruled out.
3. **One live thread that never waits, and a thread for each thing that can.** Chosen. Copies later
   came to share their threads; see the last section.

The live thread does not even start threads, since that maps a stack; a spawner does. Nor does it free a
base, delete a file or write the log to standard error.

## What it costs

Two sessions at 4,000 inputs/s, 16 MiB each, no compute in the app, four hosts, one log entry for each
batch as soon as it can run. The machine was very busy (load 90 on 32 cores), so read the shares only.

| Threads | Cores | Times scheduled per second |
|---|---|---|
| live | 0.53 | 3,752 |
| log writers | 0.23 | 2,656 |
| copies | 0.21 | 2,800 |

So option 2 could save about a fifth at the most. All three rows cost 75 to 140 µs for each time a thread
is scheduled: the lever is the number of batches, not where they run.

Threads for copies, services, planning and bases start with their first job. A host that holds nothing
had 12.6 MiB resident, of which 1.4 MiB was its own and the rest the shared binary. It was not scheduled
once in 5 s, and it listened 46 ms after being launched on the same busy machine.

## Wrong guesses, and two traps seen in time

- **A reply may leave for 10 ms after the poll that made it.** That kept the lease out of the host, but
  a slow round would have dropped good replies and made the next round slower. Each reply now carries the
  lease's real end.
- **A copy can queue a request for a cut behind whatever it is doing.** A leaping copy waits for another
  host's cut. Two hosts that leapt from each other held all of the courier's cutting slots for ever. A
  copy that is being built or is leaping now declines.
- **A timeout can hold an effect to the lease.** Connecting to a distant service can take longer than
  a whole lease, so such a call would never be made. The check sits in the transport instead, before
  each write, and a connection that is ready too late is kept for the next attempt.
- **Connections come with traffic.** Two followers exchange nothing until a fence, and a connection
  that is idle for 20 s closes. Crew hosts greet each other once a second.

## Naming the turn that differs

A log entry carried one digest for all its turns, so `statite replay` could name only a batch. Rerunning
the batch on a second engine would name the turn only when some engine agrees with the log. Each turn now
records two bytes of the running digest, which is under 1% of the reference load's log. Once in 65,536
divergences that names the turn after the right one.

## From a thread for each copy to two pools

With 24 sessions the first version did not keep up: median latency was 15 to 40 ms above the floor on a
development machine. A profile of the live threads showed two things, one after the other.

| Share of the live threads' time | Cause | Remedy |
|---|---|---|
| 25% in the allocator, 13% counting references | Every output was its own allocation, made on one thread and freed on another | Outputs lie end to end in one buffer (`protocol/src/backlog.rs`); mimalloc |
| then 39% in waking other threads | A thread for each copy meant a wake-up for each batch of each session, and in a virtual machine that is an interrupt | Two pools. A thread takes many copies' jobs in a row, and another is woken only if the queue holds more than 250 µs of work |

Copy threads were scheduled 41,600 times a second before, and 11,000 after. Projections are now fed on a
common 10 ms grid, so that one wake-up serves them all.

Threads that wake for a client also waited for milliseconds behind ones that were replaying. Linux lets a
thread ask for short slices, which makes it run first on waking without giving it a larger share. In one
pair of 9 s runs that took latency above the floor from p50 14.5 and p99 80 ms to 10.3 and 25 ms.

The largest single cause was none of these. At a session's creation the first source gave way to whichever
founder finished the app's first turn soonest, so the fastest host ended up with 18 sources and a live thread
at 90%. We had spent three runs on that thread's profile before reading which host led what.

[baseline.md](baseline.md) has the result of all this on a quiet machine.

### What went wrong

- **The pools brought a bug that could give a wrong answer.** A thread scheduled a copy's next job before it
  had posted the last one's report. If it was preempted in between, two reports swapped, and that member's
  ledger took outputs in the wrong order. The simulator could not see it, since it is in the host and not in
  the protocol, and none of our runs did. The [audit](audit.md) did, within a quarter of an hour. The same
  commit also lost a check that kept a cut from outliving a leap. The lesson is that the order of reports was
  an invariant that nothing stated or checked; now both are done.
- **A low priority for the courier** looked like the obvious way to protect live traffic. On a saturated machine
  an urgent 16 MiB base then took 9 s, and its source set meanwhile. The courier and the replay pool now have
  long slices at the ordinary priority.
- **We took a noisy machine for slow code.** The development machine lost about a tenth of its time to other
  tenants. The commit that showed 3 to 10 ms above the floor there showed 2.5 ms on a quiet one.
