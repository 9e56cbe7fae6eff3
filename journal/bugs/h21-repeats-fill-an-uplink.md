Open. **H21: repeats of large inputs keep a thin uplink full for good.** The client falls ever further behind, and may be refused as `overloaded`. Nothing is lost.

## How it showed
Found by a tester of the fix of [H14](h14-waits-that-overrun.md). It is older than that fix.

A client sends 20 inputs of 64 KiB a second, over a link of 20 Mbit/s with a queue of 200 ms. After one second in which the link loses three packets in ten, only about five are served each second, for as long as it was watched.
Without that second none waits. The same happens with a queue of 100 ms and 30 ms of delay. Outputs use the same code.

## Cause
The timer in `protocol/src/stream.rs` takes no account of how long the bytes in flight need on the link. It repeats inputs that are only queued, and the repeats lengthen the queue.
An item that was repeated gives no measure of the round trip, so the timer stays too short.

## Fix
None yet. Halving the window at each repeat ends it only where the queue is short. Lengthening the timer at each repeat as well more than doubled what was served, which was still too little.
It also made short queues and lossy links worse. Sending no copies of fragments while others wait to leave changed little.

Left to try: have reports echo a stamp, so that repeats measure the round trip too, and pace a stream by the rate at which it arrives.

## Cost
None.

## Tests
`audit/cases/run H21` is expected to fail.

## Attacks
There is no fix to attack.
