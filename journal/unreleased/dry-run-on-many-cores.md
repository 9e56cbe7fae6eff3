*This is about commit `b38d524f`, which [was never released](README.md).*

# A dry run on many cores

## The problem

A dry run of `fleet.toml` did not end in an hour of processor time. It took 4 to 7 s for each simulated second, on a busy machine, and there are 900.

The first guess was something quadratic, such as `holds_log_from`, which reads every stream. That was wrong: it runs only at a refusal. The profile is flat. The agenda's heap took 5 to 8%, and no other function
over 5%. The protocol takes 58%, advice 5% and the links 3%. The run has 27 million inputs, and the protocol's state for 1,900 copies fits in no core's cache.

## Options

| Option | Verdict |
|---|---|
| Longer steps, or fewer heartbeats | That models less |
| One thread for each region | 416 of the 600 sessions share Europe's links, so it gains 1.4 times at most |
| One thread for each cell, which hears of the others' traffic late | Queues would be wrong, and they are what a dry run is for |
| **Rounds as long as the shortest light time** | Nothing that is sent in a round can arrive in it, so the links stay exact |

Processes, stations and clients are dealt to 48 shards. After each round of about 1.8 ms, one thread puts what they sent on the links in order of time. The number of shards does not depend on the machine, so neither does the result.
Faults and words between cells come up to 2 ms late, and a donor sees its stream's backlog as it was that long ago. Under 100 sessions there is one shard and nothing is late. Draws 30, 77 and 188 gave the same reports as before, byte for byte.

## What it gains

Seconds for the second two simulated seconds of `fleet.toml`, on 12 cores of a machine whose other 20 were overloaded. One run each.

| | In all | Between rounds |
|---|---|---|
| Any thread takes any shard | 3.1 | 0.5 |
| **Each thread begins with the same shards** | 2.8 | 0.7 |
| And a plane's processes share a shard | 2.6 | 0.5 |
| And every thread is woken for every round | 2.4 | 0.5 |
| One shard for each of the 11 cells | 3.5 | 0.6 |

Sharing by plane would leave a written sky two shards, and waking every thread stalls on a busy machine, so neither was kept.
Small runs gained from a cheaper hash and boxed events about what they lost: 5.0, 14.8 and 11.1 s, from 6.0, 20.6 and 10.0.

**The aim of 10 minutes is not shown.** At this rate the whole run takes about 20 minutes on 12 cores, and it has not been run to its end. The thread between rounds alone takes 4 to 5 minutes, which bounds any number of cores.
Waking and idling threads takes about a sixth of the processor time. On a machine with ten times more work than cores, four threads took twice as long as one.

## Left alone

- The thread between rounds takes 5% of the time on one core, and far more on twelve, probably because it reads what other cores wrote. Messages to and from the ground could go straight from shard to shard.
- That thread also searches for every route again twice a second.
