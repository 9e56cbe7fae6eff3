Fixed. **O136: the JavaScript client was ended as `fell_behind` because its confirmations waited behind its own inputs.**

## How it showed
Found by a tester of the clients. After a fade of 3 s, a headset with 1.5 Mbit/s up returned with 8 MB of inputs, while the app sent 8 Mbit/s.

## Cause
The client wrote its whole window to the socket at once, so each later `confirm` waited for 43 s.

## Fix
It writes no further input while the socket has 256 KiB buffered.

But the kernel and proxies buffer megabytes that the client cannot see, and on a thinner link the same case was still ended. So the inputs under way are also limited to 64 KiB more than was lately acknowledged.
Counting over one second could never grow on a round trip longer than that, so the count is over one second plus the time that the connection took to open.
Estimating the rate from one acknowledgement would grow faster, but a shaper that lets a burst through would fool it. That was not built.

A link can also turn slow with megabytes already sent. If 8 MiB of outputs come while over twice the limit is under way, the client connects again. That is tested only against a scripted terminal.

## Cost
A backlog is topped up only when the client hears something or its timer ticks.
After an idle second the limit starts again from 64 KiB, and doubles with each round trip. That stays ahead of TCP's own slow start, so it costs time only where TCP would have kept its window.
These are 8 MB on a simulated link that has no slow start, from `node --test headset/test/client.test.js`:

| Link | Round trip | At the link's rate | With the limit | A confirmation waits up to |
|---|---|---|---|---|
| 8 kB/s | 50 ms | 1,000 s | 1,000 s | 18.7 s |
| 31 kB/s | 50 ms | 258 s | 258 s | 4.8 s |
| 12.5 MB/s | 5 ms | 0.65 s | 0.66 s | 0.3 s |
| 12.5 MB/s | 50 ms | 0.69 s | 0.81 s | 0.3 s |
| 1.25 MB/s | 600 ms | 7.0 s | 8.4 s | 2.3 s |
| 1.25 MB/s | 2 s | 8.4 s | 16.2 s | 1.1 s |

## Tests
`audit/cases/run O136` is the finder's, and failed without the fix. "A confirmation does not wait behind a backlog of inputs", in `headset/test/client.test.js`, has the rule.
`behind_the_kernels_buffer`, in the case's file, failed without the limit.

## Attacks
A tester sent 60 MB in bursts through four restarts of the terminal, a freeze of it and a restart of the source. All 3,000 inputs were acknowledged, and echoed once and in order.
Another offered 40 MB at once on a fast link. It was acknowledged in 2.3 s, so the limit does not stall a backlog.
