# A backlog always drains

Two controllers slow a client down when they see delay: the source's [pacer](pacing-a-backlog.md), and each stream's window. Both took other people's delay for their own queue, and fell below what the client offers
([T2740](bugs/t2740-wandering-delay-starves-a-backlog.md), [T2742](bugs/t2742-gradual-delay-starves-a-stream.md), [T15](bugs/t15-window-shrinks-on-a-longer-path.md)). Each earlier fix taught them one more form of delay.
Now each has a floor that is not made from delay at all.

## The pacer
A client that was never refused has all its inputs run, whatever the links say. So holding a refused one below its own rate protects nobody for long. The floor is 1.5 times that rate, read from the hellos, plus a twentieth of the backlog each second for a client that has stopped offering.
Delay decides only how much it gets beyond that. No better test for a queue was tried, since any such test has a form of delay that fools it. A batch that is late makes up for that, or a starved host would not reach the floor.

The cost is that a session which does not fit a link overfills it by half as much again. A client whose buffer is full offers what is acknowledged, so its floor grows until the buffer has room.

## The window
It was already BBR's in outline: a rate times the shortest round trip, and a drain to measure that again. Its rate came from whole round trips, so a delay lowered the rate, that lowered the window, and that lowered the rate. Four things have changed.

- Items that are sent together and named by one report are a packet train, which shows the link's rate whatever the delay. The window is never below 30 ms of that. This replaces the rule for narrow links, and lets the least window be 4 KiB.
- The rate is the best of a round trip, as in BBR, and not the last.
- A stream that had room to spare believes every probe until one finds a queue of its own, and not only the first.
- It may pass 256 KiB where the path needs that ([T2744](bugs/t2744-window-caps-a-stream.md)).

The comparison used the links of `stream/duplex_tests.rs`, in virtual time. Each row has 96 runs: its eight forms of delay, of up to 150 and 400 ms, on one way or both, each plain, with 20 or 80 ms of jitter, with 2% of loss, and with items of 8 or 64 kB. The figure is how many fell over 3 s behind.

| Link, Mbit/s | Offered, kB/s | Before | After |
|---|---|---|---|
| 1 | 60 | 9 | 7 |
| 1.5 | 120 | 34 | 15 |
| 4 | 300 | 39 | 18 |
| 10 | 600 | 40 | 11 |
| 100 | 300 | 24 | 0 |
| 100 | 880 | 39 | 0 |
| 2,500 | 2,700 | 74 | 6 |
| All | | 259 | 57 |

Taken out one at a time, from versions near the last: the best of a round trip is worth about 80 of those runs, and believing more than one probe 27. The floor was not taken out by itself.

The other side is the slowest hello on a link that is offered twice what it carries, in ms before and after. Over 350 passes for a fault.

| | 250 kbit/s | 500 | 1,000 | 4,000 | 10,000 |
|---|---|---|---|---|---|
| One client | 452, 168 | 219, 148 | 126, 125 | 115, 113 | 119, 113 |
| Full both ways | 3,729, 658 | 429, 214 | 247, 153 | 224, 134 | 244, 131 |
| The same with 20 ms of jitter | 5,676, 710 | 371, **734** | 282, 228 | 199, 212 | 254, 213 |
| Four clients | 35,498, 1,655 | 27,629, 952 | 549, 265 | 216, 125 | 166, 126 |
| Four, whose link suddenly narrows to this | 26,140, 8,574 | 9,450, 909 | 1,398, 325 | 285, 278 | 226, **593** |
| Both ways, likewise | 10,432, 390 | 594, 558 | 271, 314 | 225, **1,389** | 233, 146 |
| The same, with 200 ms more delay | 11,318, 2,327 | 882, 660 | 681, **2,680** | 671, **1,070** | 527, **1,273** |

So it costs something where a link narrows under several streams at once: each had room to spare, and believes a probe that has waited in the others' queue. And a window of 600 KiB on a link that falls to 500 kbit/s takes 10 s to cross it.

## What failed
| Attempt | Over 3 s behind | What went wrong |
|---|---|---|
| Believe every probe, less three times the stream's own queue. That deletes every other rule, and in theory eight streams then settle at 200 ms | 54 | Hellos took up to 26 s |
| The same, never allowing more than 100 or 50 ms on top of the path | 77, 120 | The same |
| The same, without growing the window at once | 165 | Hellos took 500 ms, and it is hardly better than before |
| The present rules with a least window of 12 KiB | 47 | Hellos took 1.5 s on 500 kbit/s that was full both ways |
| A train that spans the reports of 10 ms | 49 | Hellos took 1.9 s on 10 Mbit/s that was full both ways |
| Every stream that had room believes its probes, even if it was held back before any delay | 52 | Hellos took 12 s |

**My wrong guess** was that a stream's own queue tells a full link from a long one. It does for streams that go the same way. But on a link that is full both ways, the whole queue sits on the side with the larger window.
The other stream has none, rightly calls the delay its path, and outgrows the first, which then does the same. Only a drain of both ways at once, or each way's own delay, would end that, and both change the protocol.
The same queue bunches reports, which is why a train is one report's items only.

I also missed that the old limit of 256 KiB was hiding [a queue that feeds itself through the notes](bugs/t12-refused-behind-a-long-queue.md#two-more-routes-both-fixed). The comparison had no notes. An advisory case on real processes showed it, and CI would not have.

QUIC's own controller was not tried. A stream outlives its connections, and a station's sessions share one.

## Left alone
The pacer's test for a queue, and its measure of jitter, now decide only how soon a backlog is gone. They could be much simpler. While it drains, a stream idles its link for a round trip, so of two that fill a link both ways with jitter, the slower gets a quarter to two thirds of its way.
