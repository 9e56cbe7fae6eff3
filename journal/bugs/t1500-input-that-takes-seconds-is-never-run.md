Open. **T1500: an input that takes over 2 s to cross its client's link gets a small part of that link.** That is 64 KiB on a link of under about 260 kbit/s. Nothing that was acknowledged is lost.

## How it showed
A developer found it in virtual time, while writing tests for [T12](t12-refused-behind-a-long-queue.md). Of three such inputs on 200 kbit/s, none was acknowledged in 16 s, and the session moved seven times. It has not been run on real processes.

## Cause
By reading. The client's hellos wait behind the input. After 2 s without one, the source closes the client's channel, and it used to drop the input when that arrived.
Each repeat took as long. The client's complaints also move the session, and each new source is sent the input again.

## What is fixed
The source now keeps an input that arrives without a channel, until the hello behind it has opened one. [The back-off](../one-judge-of-moves.md) ends the moves. So such inputs are run: of the three, one was acknowledged within 12 s and another within 32 s, after four moves. The link could carry all three in 8 s.

## Left to try
By reading, the client repeats an input that is still crossing, and its hellos to six hosts take about a third of the link. Neither was traced. [The present window](../a-backlog-always-drains.md) did not mend it, since one such input is already more than a window.

## Test
`an_input_that_takes_seconds_is_run` passes. `inputs_that_take_seconds_each_get_most_of_their_link` is expected to fail.
