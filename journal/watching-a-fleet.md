# Watching a fleet

`statite console` shows what `statite status` knows. It was first built for `b38d524f`, which [was never released](unreleased/README.md), and the figures here are from that build.
Stations' metrics have been brought back, and inputs are timed only at a station that is given `--metrics`. **The console does not read them,** so today's page has neither headsets nor pauses. It has apps' versions and builds instead.
Its answers have since been [timed with 1,600 real hosts](many-sessions.md#1600-hosts). Chromium also showed such a cluster, with 32 sessions and its builds and versions, and a search redrew the page in 12 to 17 ms.

## The problem

The console folded the lab's events, so it could not show a real cluster. Metrics came only from hosts. Those are 1,600 targets of which dozens are always dead, a session's series jump from one to the next,
a crew that has died reports nothing, and no host can time the pause, which is defined by what a client sees.

## The pause at a station

| Option | |
|---|---|
| The gap between two hosts' acknowledgements | Nearly free, but it misses the stalls around the fence, which are most of a bad pause. One handover below had a gap of 6.7 ms and a pause of 18.9 |
| A histogram of every input's latency | A shared write for each input, and it cannot say which inputs were near a move |
| The lab's checker | It keeps a sample for each input, and needs the sky and the list of faults |
| **The promise's rule, with one sample for each tick** | Chosen. The samples stay on the connection's thread, use the time that the loop has read already, and are published twice a second |

Only the last was built. The lab and two `statite station` processes timed the same 39 handovers of six sessions on WebSockets, in a debug build on a busy machine, with seed 75011:

| ms | p50 | p95 |
|---|---|---|
| The lab | 10.06 | 62.51 |
| The stations | 9.82 | 61.99 |

One by one, 37 were between 1.2 ms lower and 0.3 higher, and the other two differed by 4. The median difference of 0.3 ms is about what the wait for the tick should give, which a station cannot see.

**It costs 8 ns an input,** in three runs of the timing code alone for 16 headsets at four inputs a tick. A station spent 25 µs on each input in the run above, so that is 0.03%.
Whole stations with and without it were not compared: their runs differ by far more.

A station is not told whether a new source came by a fence or an election. Telling by the pause's length would hide exactly the planned moves that go wrong, and a flag would add a byte to every emission.
So both count, and the alert waits for 20 moves.

## The console

| Question | Chosen | Not chosen |
|---|---|---|
| Whom to ask | Every host and station, as `status` does, but only while a page is open | Only stations and crews. That is cheaper, but nobody would notice a dead satellite until it rose. Or Prometheus, which a site may lack, and which does not know what a session waits for |
| One page or two | Two, which share their style and drawing code | The lab's page with parts hidden. Nearly all of it comes from checkers and the emulator |
| How old an answer is | Counted from its first question, by the server and then by the page, each on two clocks | Trusting that a failure gives an error. A console that hangs, or a laptop that sleeps, gives none |
| 600 rows | All are in the page, so the browser can search them. Only cells that differ are replaced | Drawing only those in view |

With 320 host processes, 80 stations and 100 sessions, in a debug build on 12 cores at a load of 600, a round took 0.5 s and named exactly the 10 dead hosts. A plane, a crew and three stations were then killed at once.
**The next round took 12.6 s,** so the answer before it reached an age of 18 s, which the page calls out of date. The one after took 4 s, and named the site that had lost both stations.
Three runs with 1,600 hosts on that machine ran out of time before they reached the console. `benches/constellation/run.py create console` is the test.

That answer, multiplied to 1,600 hosts and 600 sessions, is 350 kB, and Chromium redraws it in 49 to 66 ms. The first screenshot had advice under every troubled session, so only four fitted. It is now a tooltip unless the list is short.

## Left alone

- The console holds a whole operator's credential, though it only reads. Reading records also gives a station what its site's other one has, as `status` does.
- One slow station or host delays the whole round. Sites could be asked, and aged, one by one.
- A station does not know a session's state. One that is suspended and has no headset shows only in the console and in its host's metrics.
- A headset that changes station during a move has no pause at either.
