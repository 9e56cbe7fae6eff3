# What a replay costs

Of a host's 80 µs for each input on the farm, replay takes 25 and running 15, for an app that computes for 10. I expected much of that to be wake-ups, faults and decoding.
**Four fifths of it is the app's own compiled code, on three copies.** Nothing was changed, since no option that keeps three copies saves more than about 4% of hosts' time.

## Where it goes

`perf` sampled the pools' threads 999 times a second for 7 to 8 s, at `34297772`, on 12 cores of a busy machine. The large sessions are 8 of the farm's. The small ones are 60 of the plane pass's, with 200 inputs a second, under the farm's sky.

| % of the threads' time | Large: replay | Run | Small: replay | Run |
|---|---|---|---|---|
| The app's code | 80.5 | 76.4 | 56.4 | 52.5 |
| Copying | 1.0 | 1.5 | 2.7 | 4.1 |
| Digests | 1.0 | 0.8 | 2.4 | 0.7 |
| Switching threads, and waking them | 1.1 | 1.8 | 3.3 | 4.1 |
| The largest other function | 0.7 | 1.2 | 1.7 | 2.5 |
| µs an input, in all | 30.5 | 16.2 | 37.8 | 18.9 |

So with large sessions the app takes about 37 µs an input on the pools, and everything around its turns about 10, in dozens of functions. With small ones those are 31 and 26, since a job has only two or three turns and finds its copy cold.

- **Page faults and write tracking are not there.** Pages are marked only during a cut, and 90 to 95% of the busy hosts' memory was in huge pages.
- **Nor are misses in the app's state.** Over 90% of the app's samples are spread evenly over its filter's loop, which reads one packet.
- That loop has about 75 instructions a step under Cranelift and 180 under Winch, of which 14 are its loads. Winch takes seven instructions for each load, and emulating slower hosts with it is part of the workload.

## Options

| Option | Gain, µs an input | Verdict |
|---|---|---|
| Replay every 20 ms, not 10 | With small sessions, 3.7 of replay's 35, and 5.4 at 30 ms. Hosts' 280 fell by 10 at both, partly by noise. One run each, side by side | Not taken. A copy is hot within 50 ms, and an overloaded host needs that slack more than the time |
| Let the module define its memory, under Winch | About 1, by counting instructions | Not built |
| Fewer reference counts and moves in a turn | Under 2, by the profile | Not built |
| Check NaNs by a branch, which needs no constant | About 1, by counting instructions | Not built. It adds a block to each check, and Cranelift is slow with many |
| **A third voter that only logs** | At most 12 on the farm, which is one copy's replay | Not built again |

Only the last could take the farm far towards 55 µs. [It was built once](third-voter.md), and saved 2 to 5% under a fast sky. Under a real one, that voter would have to fetch each new base where it now cuts its own, which about doubles its use of the link.
And with two copies, [a divergence](when-copies-disagree.md) has no third to say which is right.
