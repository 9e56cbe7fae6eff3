*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **T15: a client falls ever further behind once its path's delay has risen by over 100 ms.** Nothing is lost. [T12's fix](t12-refused-behind-a-long-queue.md) brought this in.
It is fixed for moves, for narrow links and for long and lossy ones. What is left needs heavy jitter or loss, or a backlog at the time of the rise.

## How it showed
Found by a tester of that fix. A client sent 4,000 inputs a second, and 60 ms of delay were then added each way. It was 33,000 inputs behind after 12 s, where the build before stayed about 520 behind.
When a follower was killed behind such a backlog, the client was refused as `overloaded`, and 12 s later was still falling behind. A path that is as long from the start does no harm.

## Cause
The window took any delay above the shortest round trip for the stream's own queue, and shrank to 12 KiB. Only a new source started that measure again.
Items that had arrived behind a lost one also counted against the window, so on a long path each loss stopped the stream for a round trip.

## Fix
A stream that its window holds back while its round trips are late lets all its items arrive, and times a probe that has nothing ahead of it (`protocol/src/stream/path.rs`). If the path has become longer,
the window grows with it at once. A report with holes now also says how far the receiver has got, and what has arrived takes no room in the window. On a path of over 200 ms the window is twice what the path holds.

A probe also waits in the queues of other streams, so most of the work was to keep those from passing for the path. These attempts failed, the first two on real hosts and the rest in virtual time:

| Attempt | What went wrong |
|---|---|
| Count 100 ms as the path's, whatever the link's rate | T12's refusals came back on links of 1 Mbit/s |
| Work out the stream's own share from the best rate seen, and count up to 100 ms of the rest | It failed from 180 ms on, and with jitter from 100 ms |
| Believe every probe, and have the source follow the way back by the stamps of hellos | On a link that was full both ways, hellos took 350 to 760 ms |
| Have each end drain when the other probes | The same, and two clients on one link made each other's hellos take 300 to 400 ms |

Now a probe is believed only if the stream had room to spare until its round trips became late, or has been starved for 12 of them while every other stream has drained.
That alone got a client refused in five runs of five on real hosts, with 1 Mbit/s full both ways, where none had been before. The other way's least window passed for a path.
So a stream whose burst has shown its link to be narrow measures nothing until its round trips take 300 ms. None of five runs was then refused, nor any of six with 8 kB payloads or 2 Mbit/s.

That left three ways: a narrow link whose round trip had risen to under 300 ms, two streams on a long and lossy link, and about every second move on a path of 220 ms.
[They were fixed](../slow-links.md) by deleting the rules for starved streams and narrow links again, with a smaller least window, pacing, and no timing of what the last source was sent too.

**Still open:** in virtual time, streams that need up to 60% of their link stay behind on 44 of 360 links, where they did on 95. Of those, 34 have 80 ms of jitter each way. The other ten had a backlog both ways when a link of 4 Mbit/s or less became longer.
300 kB a second also falls behind with a tenth of the packets lost on a path of 150 ms, as it did before. Nothing has been tried for that.

T12's fix stays. Without it, any backlog on a link under 6 Mbit/s with a long queue is refused and moves its session, with no fault at all.

## Cost
These figures are from virtual time.

- A sudden rise puts a stream behind for a few seconds: by 0.7 s if it is 220 ms, and 1.7 s if it is 500 ms. One that had a backlog at the time is starved for 12 round trips first.
- A stream that fills its link leaves it idle for one trip in every nine or so. Of two that fill a link both ways, the slower gets a half to nine tenths of its way, where it got about nine tenths.
- Hellos take about 50 ms longer where several clients fill one wide link. Four clients with backlogs on 1 Mbit/s made them take 500 ms before, and can now make them take longer.
- No message has a new field. A report with holes has one more, which is empty, and an earlier build ignores it.

## Tests
In `stream/duplex_tests.rs`, `a_stream_keeps_its_rate_when_its_path_becomes_longer` and `so_does_one_that_had_a_backlog_at_the_time` fail without the fix. The first replaces a test of the same name, which drove the window alone and stopped at 170 ms. Like that one, it allows no lasting shortfall.
`no_stream_takes_anothers_queue_for_its_path` has the cases that ruled out the last two attempts. `a_stream_that_needs_most_of_a_long_and_lossy_link_keeps_its_rate` and `a_stream_that_needs_most_of_a_narrow_link_keeps_its_rate` failed until the later fix, whose move is `a_move_on_a_long_path_leaves_the_window_as_it_was`.
`nor_on_a_link_that_the_least_windows_fill` is what the rule for narrow links was for.

On real hosts, `by_140_ms` and `by_220_ms` in `audit/cases/run T15` keep up. The second always fell behind before, and it decides CI. `moves_on_a_long_path` makes 30 moves. Before the later fix it failed at the first in five runs of five.

## Attacks
After the second attempt, links of 1 to 3 Mbit/s with queues of 2 s were filled both ways with payloads of 1 to 8 kB, and none of nine runs had a refusal. The present fix has been attacked only by its author, who found the refusals on narrow links.
On real hosts it kept up with 300 kB a second after a rise of 140 ms with 2% of loss, and with 800 kB after 200 ms. After 400 ms it kept up too, but the client was refused once.

Before narrow links were left out, a tester's stream of 300 kB a second kept up on real hosts through round trips of 220, 20 and 400 ms, and then 150 ms with 2% of loss. The replaced test is much wider than the old one, but as first written it would pass a lasting shortfall of about 3%, which the old one would not.
With narrow links left out, 200 kB a second each way arrived whole and unrefused on real hosts through changes of delay, jitter, loss and rate, and kept up through six moves at round trips of 60 to 140 ms. But on a wide path of 220 ms about every second move leaves the stream 12 KiB in each round trip for some 15 s, where the build before did not recover. A tester found `by_220_ms` not as strict once it was marked advisory, since it then decided nothing. That mark is gone.

`moves_on_a_long_path` later failed one run of CI in four, at its first move. The move was not the cause: see [T510](t510-wait-for-a-note-freezes-the-window.md).
