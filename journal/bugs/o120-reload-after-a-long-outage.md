Fixed. **O120: a reload of the headset page after an outage of about 8 minutes lost its position,** and with it the inputs that were waiting. The client was then refused as `out_of_step`.

## How it showed
Found by a tester of the clients.

With over 50,000 inputs waiting, the reloaded page started from 0. With 1,000 it carried on.

## Cause
The page keeps its unacknowledged inputs in `localStorage`, which holds 5 MiB. It went on making telemetry until the library held 64 MiB.

## Fix
The page makes no input while 5,000 are waiting, as its camera already pauses at 50. Those fit, even beside 51 frames of the largest size.

## Cost
Telemetry from more than 50 s into an outage is not recorded.

## Tests
"a reload after a long outage carries on as the same client", in `headset/test/page.test.js`, failed without the fix. The tester's run of nine minutes was not repeated.

## Attacks
A tester froze the hosts until a real browser's page had 5,000 inputs waiting, and reloaded it. It kept them all, and carried on as the same client.
