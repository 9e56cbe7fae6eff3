Open. **T1500: an input that takes over 2 s to cross its client's link is not run.** That is 64 KiB on a link of under about 260 kbit/s. Nothing that was acknowledged is lost.

## How it showed
A developer found it in virtual time, while writing tests for [T12](t12-refused-behind-a-long-queue.md). Of three such inputs on 200 kbit/s, none was acknowledged in 16 s, and the session moved seven times. It has not been run on real processes.

## Cause
By reading. The client's hellos wait behind the input. After 2 s without one, the source closes the client's channel, and `on_inputs` in `protocol/src/source/connections.rs` drops the input when it arrives.
Each repeat takes as long. The client's complaints also move the session, and each new source is sent the input again.

## Left to try
Keep an input that arrives without a channel until the hello behind it has opened one. Nothing has been tried.

## Test
`inputs_that_take_seconds_each_get_most_of_their_link` is expected to fail.
