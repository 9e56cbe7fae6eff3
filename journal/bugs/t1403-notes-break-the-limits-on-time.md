Partly fixed. **T1403: since both stations note, the farm's median is 4.3 ms above the floor.** The limit is 3 ms. It was 11 to 13, with a pause of up to 21 ms at p95.

## How it showed
Found by the lead, while measuring what [R901's fix](r901-one-station-hides-a-rollback.md) costs. [The figures](../cost-of-the-fixes.md#both-stations-note) are of three pairs of runs.

## Cause
A source held each message for a round trip to both stations, and for their syncs. Before, the headset's station noted a message as it passed.

A handover had a wrong wait too. The successor is given the messages that await a note, but it dropped the stations' answers that came while it synced its log, and never got those from before the fence. It then waited for a round trip of its own.

## Fix
The successor now gets and keeps both kinds of answer. In virtual time, with 4 ms to the ground and a log that takes 12 ms to sync, the pause fell from 21 to 14 ms.

[The headset's station now holds the message](../marks-on-the-way.md), and hears from the other over the site's link. That saves the round trip.

[A follower now sends the marks a hop early](../marks-on-the-way.md#brought-back), which hides the stations' syncs. The demo then passes on 32 quiet cores.

## What is left
A busy source takes two ticks together, which is 0.7 ms. The rest is spread over a dozen [stages](../stages-of-an-input.md). On four cores the demo's median is 4.8 ms above the floor.

## Test
`audit/cases/run T1403`. It is advisory, as below. Two stories in `fence.rs` test the handover.

## Is the story as strict as the case?
A model that had written neither compared `at_a_station_no_input_waits_for_more_than_two_round_trips` with the case, which is now advisory. **It is not.**

The story is stricter about the path: it allows no third round trip to any input, where the case judged a median. But its syncs and threads take no real time, and it allows 6 ms of steps.
So nothing that decides a run now checks the limit of 3 ms. The case's demand is unchanged, and this bug is open until that passes on a quiet machine.
