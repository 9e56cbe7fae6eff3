Open, and fixed in part. **O136: the JavaScript client is ended as `fell_behind` because its confirmations wait behind its own inputs.** It now takes a much thinner link.

## How it showed
Found by a tester of the clients. After a fade of 3 s, a headset with 1.5 Mbit/s up returned with 8 MB of inputs, while the app sent 8 Mbit/s.

## Cause
The client wrote its whole window to the socket at once, so each later `confirm` waited for 43 s.

## Fix
It writes no further input while the socket has 256 KiB buffered.

**Still open:** the kernel and proxies buffer megabytes that the client cannot see. With 0.5 Mbit/s up, the same case was still ended after a minute.
Left to try: limit the inputs under way by how fast they have lately been acknowledged.

## Cost
A backlog is topped up only when the client hears something or its timer ticks.

## Tests
`audit/cases/run O136` is the finder's, and failed without the fix. "A confirmation does not wait behind a backlog of inputs", in `headset/test/client.test.js`, has the rule.
Expected to fail: `behind_the_kernels_buffer`, in the case's file.

## Attacks
A tester sent 60 MB in bursts through four restarts of the terminal, a freeze of it and a restart of the source. All 3,000 inputs were acknowledged, and echoed once and in order.
Another offered 40 MB at once on a fast link. It was acknowledged in 2.3 s, so the limit does not stall a backlog.
