# Seeding before there is a seat

## The problem

The first full-size runs under a fast sky failed badly, and not at the fence. On a quiet machine, what is now
`scenarios/crowded.toml` had 31 refusals in two minutes and a pause p95 of 6 s (`4520fb5`). Sources were setting before
their successors were hot. The farm, with real windows, was correct but missed its number: pause p95 14.1 ms, beside a
control of 15.1 ms (`c96718f`). A control as bad as the pause said that the fence was not the cause.

The hosts' notices showed it. Many bases were asked for with a deadline of zero, although windows are known minutes ahead.
A crew has two seats beside the source, both are needed until the last moment, and the planner named a newcomer only when
a seat came free. Every session of a site then asked for a base on the same rising host at once, at full speed.
Links ran at 80 to 95%, and the machine's one disk took 600 MB a second beside the logs. In a light run of the farm's
sky, 12 of 46 seedings had under 10 s of orbit time.

On top of that, 165 of the farm's 217 seedings ended in a leap. A base that trickles for 20 s leaves 20 s of log, replay
needs a little over a second for that, and the rule leapt above 1.2 s: a second cut and a second burst, to save a second
that nobody needed.

## Options

1. **Widen the planner's margins.** The newcomer then displaces a standby or successor that is still needed. Not built.
2. **A fourth voter.** The fence rests on two of exactly three. Not built.
3. **Ask the planner what it will advise a little later, and seed that host now as a learner** with no vote. Chosen: 20 s of
   orbit time ahead, and at least 5 real seconds. The protocol needed almost nothing, since learners already wait for a seat.
4. **Keep warm memory ready for arriving bases.** We suspected first touches of cold memory, which can cost a second per base.
   But under load the threads that cut and unpack used 0.36 s per base, against 0.8 s in QUIC. Not built.

A copy that has speed to spare now also leaps only if replay would take over 3.5 s, or half of the time left until it is needed.

## What it costs

A prediction can be wrong. By `statite plan`, the farm needs 218 bases in place of 216, and the fleet 7,470 in place of
7,368. There is also a fourth copy in memory for longer.

## Result

The first 50 s of `source-loss.toml` on the development machine, just after the change: no refusal, resumption within 0.49 s,
and median latency 2.3 ms above the floor. The quiet machine's 70 s before it had four refusals and 3.5 ms. Whole runs are in
[docs/results](past-runs.md).

## What is left

Latency still has stalls of 30 to 130 ms, about twice a minute under a fast sky. Hosts now log any sync over 10 ms, and that showed
all of them stalling in the same instant, in plain overwrites of prepared files. So it is the one virtual disk that they share.
We suspected the discards that follow deleted bases. A small program that syncs 8 KiB while six bases are deleted says that
they matter, but not that much: p99 3.4 and 4.5 ms with slices of 2 MiB, and 1.2 and 2.1 ms with 512 KiB, which is now the size.
Its worst sync, 22 ms, came while it was doing nothing else. [Tail latency](tail-latency.md) takes the story on from here.

## A scenario that was replaced

`baseline.toml` first had the sky that is now `crowded.toml`. It needs two bases for each handover, about 330 MB a second, so
it compared disks and not versions. The new one has as many handovers at one base each. The old one is kept, and does not pass.
The fault scenarios have the same kind of sky and were left as they were.
