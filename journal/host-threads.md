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
3. **One live thread that never waits, and a thread for each thing that can.** Chosen.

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
