*This is about commit `b38d524f`, which [was never released](README.md).*

# A client's streams on slow and long links

[T12](bugs/t12-refused-behind-a-long-queue.md) is a client that takes its own queue for a fault. Its fix was a window by delay, which caused [T15](bugs/t15-window-shrinks-on-a-longer-path.md): a longer path looks like a queue.
T15's fix then needed special rules for starved streams and narrow links, each of which left a state that a stream could not get out of. This is the search for something simpler.

## How they were compared
In virtual time, with `stream/duplex_tests.rs`. The *grid* is 360 links: 1.5, 4 and 100 Mbit/s; 0, 20 and 80 ms of jitter; 0 and 2% of loss; 0 to 300 ms more delay; items of 1 and 8 kB; with and without a backlog at the time.
A link is *stuck* if a stream is over 2 s behind 40 s later. *Hellos* is the slowest on 27 full links from 0.5 Mbit/s up, full both ways or shared by two or four clients. Over 350 ms is a fault.

| Design | Stuck | Hellos, ms | |
|---|---|---|---|
| Before | 95 | 589 | |
| Believe every probe, and add 50 ms of one's own (`c6b8e3a6`) | | 1,361 for four clients | Each stream adds to the others' queues. Without fast growth hellos took 240 to 330 ms, but a long path stayed starved |
| No probes: the least of recent round trips, and a sawtooth that empties the queue (`765df8a9`) | | 200 to 370 | The simplest by far. But on 4 Mbit/s with 140 ms more it fell 15 s behind, since it idles the link |
| Reports carry the receiver's clock, so that each way's delay is known | | 480 | A link that is full both ways carries a quarter more. Two to five tests failed, and it changes every message |
| Only delete the rule for narrow links, with a least window of 4 KiB and pacing | 96 | 337 | |
| Also delete the rule for starved streams, without pacing | 39 | 608 | |
| The same with pacing | 32 | 309 | Two tests demand 250 ms |
| **The same, allowing less on top of a delay under 220 ms, with a least window of 2 KiB** | 44 | 239 | Every earlier test passes unchanged, and so do the two that were expected to fail |

The blank cells' designs were dropped before the grid existed, and their hellos are from fewer links.

So no new design won. What worked was to remove the cause of the special rules: a least window of 12 KiB is a whole queue on 1 Mbit/s.

## Three causes that were not in the window
- **One large payload** delays a hello whatever the window is. So the client now measures what its link adds to everything, and a silence within twice that is no fault.
  A first version timed items of any size, and so excused a source that trickled small ones after a fault. Two existing tests caught that.
- **After a move,** the next source reports items that the last one passed on, sooner than any round trip. The stream then took its whole path for a queue. A stream that carries on from another does not time its first burst.
  With only the rules deleted, the case failed at its sixth move, and before that at its first. It has now passed 30 moves twice.
- **The repeat timer** sent two items every 50 ms until one had been timed, and repeated items are not timed. Four clients filled 1 Mbit/s with that alone. For eight in virtual time, hellos took 27 s, and now take 0.77.

## Cost
On a link that delays everything by over 50 ms, a cut of up to twice that more than before passes unnoticed behind a backlog. A lost member never does.
Of two streams that fill 1 Mbit/s both ways, the slower gets 61% of its way, where it got 82%. On 2 Mbit/s it gets 65%, where it got 49%.
