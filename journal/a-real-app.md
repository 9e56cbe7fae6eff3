# A real app

`apps/inspection` is the customer's app, written as a user would write it. Every answer has been right in every run.
It was first written for `b38d524f`, which [was never released](unreleased/README.md), and the sections up to "The second full run" are from then. That run missed the pause by 1.2 ms.

## The first libraries

Processor time under Wasmtime with SIMD, for real footage at 720p and 4.8 Mbit/s. The machine's load was 55 to 160, and one build varied by a quarter between runs.

| | ms | |
|---|---|---|
| Decoding a frame with `rust_h264` | 34 to 41 | Over the frame's 33 ms |
| **With `rusty_h264-decoder`** | 18 to 24 | Its `asm` feature changes nothing here. Neither crate has kernels for WebAssembly. Native ffmpeg without SIMD took about 8 |
| A search with `rqrr`, at half size | 13 to 21 | So only every third frame is searched. About two thirds goes into fitting the code's grid |
| ResNet-18 with `rten`, and decoding its key frame | 490 to 790 | 440 to 480 without canonical NaNs, and 420 to 450 without the time limit's checks too, in the run that gave 490 to 610 |
| Loading its weights | 85 to 107 | Each successor pays this once |

**Choosing `rten` for its WebAssembly kernels was a wrong guess.** The network has 3.6 GFLOP, which four-wide multiplies and adds could do in 60 to 130 ms. That kernel's tile is 8 by 8, so it needs 16 vector registers for its sums alone, which is all
that x86 has. That is the likely cause, and was not tested. An earlier trial ran the network in 134 ms with `candle`. OpenH264 was not tried, since Debian's WASI library has no `pthread.h`.

## Choices in the app

- **The network decodes its own key frames.** A job's result has at most 64 KiB, too little for a colour picture of 224 by 224. This also makes its jobs independent, so none is run to warm up.
- **Packets time the overlays.** With a timer, an overlay's age would vary by 17 ms for no reason that a host could mend.
- **Experts get a small JPEG of each frame.** Each stands alone, so any can be dropped. With the overlays they are about 2.9 Mbit/s, so the expert's link of 2 must drop some.
- **The photograph is turned into base64 as it arrives.** All 2.7 MB in one turn would be a pause of its own.
- **At most 12 frames wait for the decoder.** With 30, a worker that could barely keep up left results a second old for good, and the expert 1.7 s behind. The price is a gap until the next key frame.

## The first full run

At `eea22e69`, with seed 4159140267, in a release build on 32 cores that waited 376 s for real ones. The weights were random, which costs the same. The pause was 38.9 ms at p95, frames and labels stopped for up to 597 and 1,054 ms, and the expert was up to 1,224 ms behind.
Median latency was 16 to 17 ms until 320 s, and 20 to 31 afterwards. The run without vision came next and had 19.9, so the cause was the machine and not the session's age.

| From the clients' times, to the millisecond | The first 320 s: about 48 handovers | The rest: 12 |
|---|---|---|
| Pause | 8 at the median, 13 at p95, 15 at most | 14 to 49 |
| Waits of over 130 ms for a frame's result, outside faults | Two, both 3 s from any handover | 16, anywhere |
| Longest wait for a label, over the usual second | 285, far from any handover, and 270 at one | 1,049 |

So **the undisturbed part also misses** the pause and the labels' 200 ms. Of its 11 pauses over 10 ms, 8 had their worst packet more than 50 ms from the fence. Labels came up to 285 ms late with no handover near, so a quicker network should mend that figure.

The first verdict on latency was "3 ms less with vision, which is within 2". The trial now takes the difference without its sign. The unmoved run was probably slowed too, so the cost of 1.00 flatters.

A run of three handovers, in a debug build on 12 cores of a busy machine, with real weights and no work orders, had a pause of 9.2 ms, latencies of 15.9 and 16.0, stops of 60 and 116 ms, and a cost of 1.06.
ResNet-50's real weights gave right labels in three short runs. The checker caught each of eight errors that were planted in a run's record.

## Why vision stopped

Two short runs of the same app, nine minutes apart, showed it. With jobs at 46 ms a frame every target was met. At 60 ms the decoder fell behind and skipped 239 frames, and the expert was 1.8 s behind.
A virtual core's speed varies by a factor of two here, and both workers had less room than that. Handovers had little to do with it.

Each change was timed alone, by calling the module's workers under Wasmtime 48 with canonical NaNs and the time limit's checks. The range is from the quickest to the slowest of several runs on a busy machine.

| | ms | Error in a score | |
|---|---|---|---|
| A search with `rqrr` | 10 to 20 | | |
| **With `rxing`** | 1 to 2 | | It finds the code as often, and needs `wall_clock`. A worker of its own was dropped: the picture is too large for a result, so it would decode every frame again |
| ResNet-18 with `rten` | 412 to 989 | 0.00001 | |
| With `gemm`, at `d35683f1` | 346 to 865 | 0.00001 | |
| In 16-bit integers, at `bd994022` | 143 to 279 | 0.007, and 0.06 for ResNet-50 | The trial allows 0.002, and that was not loosened |
| **With `gemm` and Winograd's convolution** | 244 to 281 | 0.00001 | Only two runs, both while the machine was quick. Loading takes 165 ms and not 90 |

**That another library would mend the network was a wrong guess.** The machine code shows why: every multiplication and addition is followed by a comparison and a blend for NaN, so four products take six instructions,
and most of the sums live on the stack. The limit for floats is still 60 to 130 ms. Workers need not be deterministic, but dropping the tests for NaN gained only about 15%, and would need a third compilation of each module.

**The expert's delay was the runtime's.** A link that stays too slow sent each preview at the very end of its 0.4 s of life. A track that has dropped an output now keeps only 0.1 s, until its queue is empty.
The median preview was about 610 ms old before, in three short runs, and 310 in the run below. Quicker decoding explains 20 ms of that. The queue still fills once after each time that it empties, so the worst case is unchanged.
Staying in that mode for a fixed time would lower it, but an app that sends in bursts would then never leave the mode.

## The second full run

With seed 607417986 and real weights, in a release build on 32 cores that waited 5 s for real ones. The pause was 11.2 ms at p95, with a control of 11.0. Median latency was 16.2 ms with vision and 16.3 without,
jobs cost 1.03 times one host's, and overlays were current 481 ms after the outage. Frames stopped for at most 59 ms and labels for 213, and the expert was at most 726 ms behind. The old app was not run beside it, so some of the gain is the quieter machine's.

- **The control's p95 is as high as the pause's.** Nine of 60 handovers had an acknowledgement over 10 ms late. In five that was 0.3 s or more from the fence, and in four of those the headset's own thread had stalled for 5 to 11 ms. It had 595 stalls of over 3 ms.
- **Eleven handovers had their worst packet 34 to 63 ms after the move,** at 7 to 12.5 ms, with no stall of the headset. Something that a new source does then costs as much as the fence. It was not traced, and is the next thing to look at.
- **Compiling ahead was suspected wrongly.** On 12 busy cores, bursts of late packets lasted about as long as a compilation. On 32, no pause of the first lap, in which each host compiles, was over 10 ms.
- One label came 213 ms late, 0.7 s after a move. Others came up to 140 ms late with no move near.

## On today's interfaces

Jobs, live data and the JavaScript client needed no change in the app or its trial. Only the work orders did: the server now ignores keys, so the order whose sender is killed is stored once and reported as unknown, where it used to be repeated.
The trial demands that of exactly the order whose connection the server saw go, since a handover just before the kill would spare its sender. It also holds one answer for 25 s.
The stops of vision and the expert's delay are still printed, but are no longer among the customer's targets.

On four busy cores every answer was right in two runs of about 45 s, but jobs were starved, and only a tenth of the frames were decoded. So the case in CI checks answers and no times.
A third run there, in a debug build with real weights, had a call of 25 s answered across 4 moves, and overlays current 435 ms after the outage. It missed every other target: a pause of 73 ms at p95 with a control of 89,
medians of 30 ms with vision and 51 without, a cost of 1.42, and 6,322 stale packets dropped. That says little, since the trial wants 12 idle cores. [On a quiet machine](where-the-time-goes.md#single-runs) it met every target but the pause, which was 11.5 ms at p95.

## Left alone

- The save is replayed only from its last base: 10,717 turns of 1.4 million. That no job runs follows from how replay works, and the trial does not observe it.
- The headset runs in Node.js, whose timers and collector count towards the pause. Its collections took 0.9 ms at the median and 5.3 at most, in a short run.
- `huggingface_hub` 2.10 crashed on a very long `HF_HUB_ETAG_TIMEOUT`, so the trial uses 0.36.
