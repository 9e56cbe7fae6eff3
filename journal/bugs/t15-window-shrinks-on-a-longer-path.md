Partly fixed. **T15: a client falls ever further behind once its path's delay has risen by over 100 ms.** Nothing is lost. [T12's fix](t12-refused-behind-a-long-queue.md) brought this in.
It is fixed on wide links, and for most steps and gradual rises on narrow ones. [The present window](../a-backlog-always-drains.md) has replaced the rule for narrow links and the least window of 12 KiB that this page describes.

## What is left
These are from virtual time, with up to 400 ms more delay.

- A stream that needs half or more of a link of 1 to 10 Mbit/s fell over 3 s behind in 51 of 384 runs, where it did in 122. In 38 of them the delay stuttered, or swung every 2 s. `nor_does_a_stutter_on_such_a_link` is expected to fail.
- A stream of 2.7 MB a second falls behind with 2% of loss and a round trip of 400 ms. By reading, it loses more in each round trip than the 16 holes that a report names.

Left to try: reports that carry the receiver's clock, and [a drain of both ways at once](../a-backlog-always-drains.md#what-failed).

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

**Still open:** on a link of 4 Mbit/s with 2% of loss, items of 64 KiB could fall behind from 140 ms more delay on. That has not been measured since [the last fix](#a-long-and-lossy-link). With a fixed window they kept up.
On a narrow link, a round trip that has risen to between 110 and 300 ms carries 12 KiB. The second attempt did better than that up to 180 ms.
Three times the path's worth of window did not help. A stream also gets as little as 12 KiB in each round trip for as long as the other way is full.
Left to try: have reports carry the receiver's time, so that each way's queue is known by itself and nothing needs to drain. That changes the protocol.
Or, on a narrow link, grow the least window by a quarter for one round trip, and keep that only if the round trip stays the same. A path does not answer to the window, and a shared queue does. Jitter may hide the 12 to 24 ms that this would show.

T12's fix stays. Without it, any backlog on a link under 6 Mbit/s with a long queue is refused and moves its session, with no fault at all.

## Cost
These figures are from virtual time.

- A sudden rise puts a stream behind for a few seconds: by 0.7 s if it is 220 ms, and 1.7 s if it is 500 ms. One that had a backlog at the time is starved for 12 round trips first.
- A stream that fills its link leaves it idle for one trip in every nine or so. Of two that fill a link both ways, the slower gets a half to nine tenths of its way, where it got about nine tenths.
- Hellos take about 50 ms longer where several clients fill one wide link. Four clients with backlogs on 1 Mbit/s made them take 500 ms before, and can now make them take longer.
- No message has a new field. A report with holes has one more, which is empty, and an earlier build ignores it.

## Tests
In `stream/duplex_tests.rs`, `a_stream_keeps_its_rate_when_its_path_becomes_longer` and `so_does_one_that_had_a_backlog_at_the_time` fail without the fix. The first replaces a test of the same name, which drove the window alone and stopped at 170 ms. Like that one, it allows no lasting shortfall.
`no_stream_takes_anothers_queue_for_its_path` has the cases that ruled out the last two attempts. `a_stream_that_needs_most_of_a_narrow_link_keeps_its_rate` now passes.
`nor_on_a_link_that_the_least_windows_fill` fails without the rule for narrow links. It stops at 750 kbit/s: at 900 a hello takes 252 ms even so.

On real hosts, `by_140_ms` and `by_220_ms` in `audit/cases/run T15` keep up. The second always fell behind before, and it decides CI. `moves_on_a_long_path` is expected to fail. It makes up to 30 moves, and failed at the first in five runs of five.

## Attacks
After the second attempt, links of 1 to 3 Mbit/s with queues of 2 s were filled both ways with payloads of 1 to 8 kB, and none of nine runs had a refusal. The present fix has been attacked only by its author, who found the refusals on narrow links.
On real hosts it kept up with 300 kB a second after a rise of 140 ms with 2% of loss, and with 800 kB after 200 ms. After 400 ms it kept up too, but the client was refused once.

Before narrow links were left out, a tester's stream of 300 kB a second kept up on real hosts through round trips of 220, 20 and 400 ms, and then 150 ms with 2% of loss. The replaced test is much wider than the old one, but as first written it would pass a lasting shortfall of about 3%, which the old one would not.
With narrow links left out, 200 kB a second each way arrived whole and unrefused on real hosts through changes of delay, jitter, loss and rate, and kept up through six moves at round trips of 60 to 140 ms. But on a wide path of 220 ms about every second move leaves the stream 12 KiB in each round trip for some 15 s, where the build before did not recover. A tester found `by_220_ms` not as strict once it was marked advisory, since it then decided nothing. That mark is gone.

## A stream takes the wait for a station's note for its own queue

This is why `delay_rises_under_a_stream:by_220_ms` fails now and then. Lines are those of `193c9407`, in `crates/protocol/src`.

## Cause
Since `d6148c8b`, two days after T15's fix, `source/unnoted.rs:68` holds a whole `Emit` until a station has noted it, with its report of
received inputs and its outputs. That applies to Rust clients and plain terminals. In `by_220_ms` the stations share the delayed link, so an input is reported after 444 ms.

The probe of `stream/path.rs` follows a drain, so its answer is held only if some commit happens to be unnoted. In 13 traced runs the first probe took 221 to 443 ms.
With 221, `stream/window.rs:102` allows 442 ms, and line 76 multiplies the window by 442/445: it stays at 52 KiB, or 120 inputs a second.
Both failures and the one slow run had a probe of 221 or 222 ms and that window. A fourth run with such a probe began with 128 KiB, and passed.
A stall of 400 ms just before the rise leaves 12 KiB. Later probes of 222 to 323 ms are then disbelieved, since `path.rs:106` asks for about 434.
The tests in `duplex_tests.rs` have no notes, so they cannot see any of this.

## Runs that failed
| | `193c9407` | With `fix.diff` |
|---|---|---|
| `by_220_ms`, on nearly idle cores | 5 of 20 | 0 of 20 |
| The same, with a busy loop on each of four cores | 4 of 12 | 0 of 12 |
| With a stall of 50 or 150 ms | 1 of 30 | 0 of 30 |
| With a stall of 400 ms | 5 of 15 | 0 of 15 |
| `inputs` | 14 of 14 | 0 of 2 |
| `outputs` | 8 of 10 | **2 of 2** |
| Each control | 0 of 2 | Not run |

Stalls were of the source, a follower, the terminal, the network or the client, before, during or after the rise.

## Fix
`fix.diff` sends the report and the hello's echo ahead of a slow note, in a copy of the last message that was shown. No message has a new field.
Without the echo, T12's `upwards` was refused in 5 runs of 5, and with it in none of 7. That case is advisory, so CI would not have said so.
To review: a copy has an old `congested` and `halt` beside a new echo, which might put off a refusal while all stations are silent. The diff has no test of its own.
After a stall of 400 ms the stream can still be left with 12 KiB for some seconds.

It does not mend outputs, whose clock starts before the hold. Not tried, and simpler: put the gate before the stream. A channel keeps the last noted
view of the ledger (acknowledged, produced, failures, halt), builds every `Emit` from that, and sends it at once. No message is held, and both streams time only the link.

Found by tracing a test that failed now and then.

## After a move, a stream times inputs that came by the old way

Lines are those of `193c9407`, in `crates/protocol/src`.

## Cause
`client/emit.rs:91` starts a new stream, which sends all unacknowledged inputs as if for the first time. Reports of their earlier sendings are already on the way.
In a trace of `moves_on_a_long_path`, the first came after 6 ms, and `stream/path.rs:88` kept that as the path. The window fell from 256 KiB to 12.
The burst also made the link count as narrow (`path.rs:98`). This is what T15 guessed. The case shows it with no note in the way, and was not itself traced.

## Runs
`at_a_station` failed 6 of 6, and 10 of 12 when it made only 12 moves. `control` passed 2 of 2.
With `fix.diff`, 2 runs of 12 moves passed, and so did the 30 moves of `moves_on_a_long_path`, whose mark must then be deleted.

## Fix
Time no item that the last stream had sent: the parts of `fix.diff` in `stream/mod.rs` and `client/emit.rs`. A stream of outputs kept up through 24 moves without it.

Found by tracing a test that failed now and then.

Its case is `audit/cases/run note_passes_for_a_queue move_gives_a_false_round_trip`. Line numbers above are those of `193c9407`.

## Items that were held or sent again
These two forms are fixed. A tester found their causes by tracing `by_220_ms`, which failed one run in four, and `moves_on_a_long_path`.

**A wait for a note passed for a queue.** A source holds its messages to a client that is not at a station until a station has noted their commit. Only some are held, so a stream kept a quick round trip as its path,
and took the usual one for its own queue. With stations 220 ms away, the window stayed at 52 KiB or less.

- For inputs, the report of what has arrived now goes ahead of a note that takes 40 ms or more, in a copy of the last message that the client was sent (`source/input_reports.rs`).
  The hello's echo goes with it. Without that, T12's `upwards` was refused in five runs of five.
- For outputs, the source tells its stream how long each run was held. That time counts towards the window, and not towards the path.

Commit `b38d524f` instead has each message say how long it was held. That is simpler, but changes the clients' protocol, so that every Rust client would have to be rebuilt.

**A move gave a false round trip.** A client sends its unacknowledged inputs again to a new source, which has already had some from the old one. A report came after 6 ms on a path of 220, and the window fell from 256 KiB to 12.
A client now times no input that it has sent to an earlier source. A new source does not know what the last one sent, and has no such rule. A stream of outputs kept up through 24 moves without it.

**Cost.** While notes are slow, such a client gets up to twice as many messages, the added ones without outputs. A report is still held while the source says that it is congested.

**Tests.** The cases `note_passes_for_a_queue`, `move_gives_a_false_round_trip`, `moves_on_a_long_path` and `after_a_slow_first_turn`.
In `stream/tests.rs`, `a_wait_for_a_note_is_not_taken_for_a_queue` and `a_move_on_a_long_path_leaves_the_window_as_it_was`.

## A long and lossy link
This form is fixed for small items. A report named four holes, so only four were repaired in each round trip, where 300 kB a second lose six. What had arrived behind them also counted against the limit of 256 KiB.
A report now names 16, and up to 448 KiB may be outstanding. The cost is longer reports while there are many holes.

These are from `a_stream_that_needs_most_of_a_long_and_lossy_link_keeps_its_rate`, in virtual time.

| Change | Behind after 40 s |
|---|---|
| None | 7.8 s |
| More outstanding | 6.4 s |
| That, and 16 holes | 0.6 s |
| Both, and a window of 1.5 times the path in place of 2 | 4.1 s |
| Only a timer for repeats that follows a long path | 9.1 s |

**An attempt for narrow links failed.** Without the rule that a narrow link measures nothing, the narrow test ends 0.2 s behind in place of 21 s. But hellos on a link of 600 kbit/s that is full both ways then take 368 ms in place of 202, which is T12 again.
Lifting the rule only while the client's own other way is idle would do the same to two clients that share a link.

## A smaller least window
Commit `b38d524f` has a least window of 2 KiB and pacing, and no rules for starved streams or narrow links. That was tried again on the present streams, and not kept.

Every test of the streams passed with it, the narrow link's too. It was then compared on 864 links in virtual time: 1 to 100 Mbit/s, up to 80 ms of jitter, up to 2% of loss, up to 300 ms more delay, and items of 1 to 64 kB.
A stream that needed at most 60% of its link ended over 2.5 s behind on 94 of them, where the present code does so on 140.
But with 80 ms of jitter it also fell behind on links of up to 4 Mbit/s whose delay had not risen at all, which the present code never did. Left to try: allow for jitter before the window goes below 12 KiB.
