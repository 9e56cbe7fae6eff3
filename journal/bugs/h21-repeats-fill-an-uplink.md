Fixed. **H21: repeats of large inputs kept a thin uplink full for good.** The client fell ever further behind, and could be refused as `overloaded`. Nothing was lost.

## How it showed
Found by a tester of the fix of [H14](h14-waits-that-overrun.md). It is older than that fix.

A client sends 20 inputs of 64 KiB a second, over a link of 20 Mbit/s with a queue of 200 ms. After one second in which the link loses three packets in ten, only about five are served each second, for as long as it was watched.
Without that second none waits. The same happens with a queue of 100 ms and 30 ms of delay. Outputs use the same code.

## Cause
The timer in `protocol/src/stream` took no account of how long the bytes in flight need on the link. It repeated inputs that were only queued, and the repeats lengthened the queue.
An item that was repeated gave no measure of the round trip, so the timer stayed too short. On a lossy link, large items also got spare copies.

## Fix
An item of several packets is now repeated only on evidence that it was lost. The timer sends an empty message with a new probe number, which waits in the same queue, and the receiver answers it.
A repeat raises the number too, so a report that names a hole says whether it was made before the repeat could have come. The timer also starts again whenever something arrives, and such items get no spare copies.
[T12's window](t12-refused-behind-a-long-queue.md) keeps the queue short besides.

Earlier attempts failed. Halving the window at each repeat ended it only where the queue was short. Lengthening the timer at each repeat as well more than doubled what was served, which was still too little,
and made short queues and lossy links worse. Sending no copies of fragments while others wait to leave changed little.

## Cost
Two more fields in `Inputs` and in `Emit`, usually of a byte each, in version 4 of the connections. A large item that is lost, with nothing sent after it, is repaired one round trip later than before.

## Tests
`audit/cases/run H21` failed with "the backlog was never worked off". `an_item_of_several_packets_is_not_repeated_for_being_slow` and `…_is_repeated_once_for_each_loss` fail if every item is repeated on the timer.

`fewer_large_items_are_sent_at_once_after_repeats_until_they_get_through_again` relied on the timer for its two repeats, and on a full window from the start. It is now given a report of two holes and that window, and expects the same counts.

## Attacks
On real hosts, 5 s of a link's capacity was offered or asked for in items of 64 KiB, behind a queue of 2 s. At 4 Mbit/s that took 18 s upwards and 22 s downwards, and now takes 5.4 and 5.2.
With a tenth of the packets lost, 38 such inputs took 14 s and now take under 4. Each of the earlier figures is from one run.
Streams of 3 kB items kept up with 10% and 30% of loss each way, and of 60 kB with 5%. Ten of 60 kB a second kept up through 40 ms of jitter and repeated packets, where the build before fell behind and was refused.
