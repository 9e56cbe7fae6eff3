Open. **T15: a client falls ever further behind once its path's delay has risen by over 100 ms.** Nothing is lost. [T12's fix](t12-refused-behind-a-long-queue.md) brought this in.
It is fixed for round trips of up to about 150 ms, if the stream has ever had a burst above its usual rate.

## How it showed
Found by a tester of that fix. A client sent 4,000 inputs a second, and 60 ms of delay were then added each way. It was 33,000 inputs behind after 12 s, where the build before stayed about 520 behind.
When a follower was killed behind such a backlog, the client was refused as `overloaded`, and 12 s later was still falling behind. A path that is as long from the start does no harm.

## Cause
The window took any delay above the shortest round trip for the stream's own queue, and shrank to 12 KiB. Only a new source starts that measure again.

## Fix
If even the least window takes too long, the stream works out how much of that it can have caused, at the best rate that the link has shown. The rest counts as the path's delay, up to 100 ms (`protocol/src/stream/window.rs`).

A first attempt counted 100 ms as the path's whatever the link's rate. On links of 1 Mbit/s that brought T12's refusals back.

**Still open:** the window still shrinks if the round trip rises to about 180 ms or more. At 140 ms with 2% of loss, the client fell behind by a fifteenth of what it sent. The build before kept up with both, and with 220 ms.
The window also grows back only to 100 ms at that best rate, which is too little for a stream that has been perfectly even. A first version of the unit test showed that, and no run on real hosts has.
A higher bound is no answer, since the delay may be the other way's queue: each end would allow for the other's until hellos came too late. Left to try: have reports carry the receiver's time, so that each way's delay is known by itself.

## Cost
A link that is full both ways, or has fallen to about 1 Mbit/s, can have round trips of 200 ms where it had about 100.

## Tests
`a_stream_keeps_its_rate_when_its_path_becomes_longer` and `by_140_ms` in `audit/cases/run T15` failed without the fix. `by_220_ms` is expected to fail.

## Attacks
Links of 1 to 3 Mbit/s with queues of 2 s were filled both ways with payloads of 1 to 8 kB, and one fell to 1 Mbit/s after a burst. None of nine runs had a refusal, with the fix or without it.
