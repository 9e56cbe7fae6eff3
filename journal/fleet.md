# One run on many machines

## The problem

600 sessions need some 64 machines, and the lab was built around one process that knows everything: it starts the hosts,
hears what they say, aims faults by that, and checks the clients' record. One machine must be able to lose its power
without taking any evidence or any other machine with it. `docs/fleet.md` says how the result is used.

## Who coordinates

- **Nobody.** Every machine derives keys, layout and faults from the seed, and starts at an agreed wall-clock time. Not
  built: a fault aimed at "the source" needs one view of who that is, a slow machine would start late without anyone knowing,
  and the sky's schedule would be only as good as the clocks.
- **The first machine, with remote processes behind the same interface as local ones.** Not built: every signal and damaged
  file becomes a call that can hang on a partitioned machine.
- **The first machine aims, and all strike.** Chosen. It sends a fault with its victims, and each machine runs the same code as a
  lone lab on whichever victims and sessions it has. Nothing waits for an answer. A lone lab is simply a fleet of one, so
  there is one path to test. The price is that a fault cannot wait for a phase.

## Faults that someone else causes

The first idea was to declare the time of a power cut in the scenario. But the promise is to resume within 2 s, and whoever
pulls the plug is not that punctual, so either the checker or the excuse would have had to be loose. The relays already hear from each
other ten times a second. The ground therefore dates an outage from the last datagram it had, which can only make the time to
resume look longer.

That means a fault reaches the checkers a second after it happened, and the checker for resuming would then have timed the next
input instead of the first: every outage would have read as at least 1 s. It now looks back through the samples that it keeps.

## Spreading the hosts

Dealing hosts out by number looks fair, and at some machine counts is a trap: hosts that fly together have numbers a fixed
distance apart. The lab instead samples the sky, and places the busiest host first, away from its likely crew mates and from
whatever is busy at the same time. That takes 1.7 s for the reference sky (unoptimised, on a busy machine).

Below, 600 sessions at the 40 wind farms are each given a first crew every 31 s for 15 minutes, which makes 18,000 crews, with
other salts than the layout tried. Hosts' limits are ignored.

| Machines with hosts | Crews with two members on one machine: by number | planned | Most members on one machine: by number | planned |
|---|---|---|---|---|
| 6 | 44% | 22% | 374 | 440 |
| 24 | 42% | 0.15% | 284 | 185 |
| 48 | 42% | 0.01% | 284 | 167 |
| 96 | 0% | 0% | 167 | 167 |

167 is what one host over the North Sea is offered by itself, against a mean of 37 for each of 48 machines. No layout can
help with that; only hosts' limits can, by making it decline.
