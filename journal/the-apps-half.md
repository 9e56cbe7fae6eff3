# Half of the farm's cost is the app's own code

Under Cranelift, a NaN is now made canonical only where its bits can show, and small loops are unrolled so that the time limit is checked less often. Every result is the same, bit for bit, so old logs replay as before.

**That saves about an eighth of the farm's cost.** A long sum is also [added up as it goes](#adding-up-as-it-goes), which takes another fifth off the reference app's turn. `cost.toml` has no compute, and gains nothing.

The first two were built for `b38d524f`, which [was never released](unreleased/README.md), and came back unchanged. All sections but the last are from then.

## The problem

[The last round](whole-ticks.md) left the farm at 95 to 100 µs an input, and `cost.toml` at 50. Nobody had looked at the difference.
This is a profile of the farm's 18 northern sessions at `1e88d525`, over 12 s in which few bases moved, on 12 cores of a shared machine.

| µs an input | |
|---|---|
| **The app's compiled code,** on the source and on its followers | **15.9 and 26.9** |
| The runtime around those turns | 12.4 |
| Live threads, of which the kernel had 7.5 | 27.4 |
| The log's writer and cleaner | 4.6 |
| Saving bases | 1.0 |

Over a whole run, bases add about 6, going by [the cost of one](cheaper-bases.md).

The app's work is fixed by the load, but the runtime made it dearer in two ways. Its inner loop was timed by itself in Wasmtime 48, as the best of nine:

| ns a step | Cranelift | Winch |
|---|---|---|
| As it ran | 10.8 | 18.1 |
| Without canonical NaNs | 8.2 | 18.1 |
| Without the check of the time limit | 8.0 | 17.4 |
| Without either, which is this engine's roofline | 6.3 | 16.9 |
| Without canonical NaNs, and with four copies of the body to each check | 6.3 | 14.9 |

Cranelift masks the result of every floating-point operation, and the next one waits for that. Its check of the time limit may call the host, so all of a loop's variables pass through the stack each time round.

## Options

| For | Option | Verdict |
|---|---|---|
| NaNs | Make them canonical when they are stored | Not built. It would change a NaN that an app only copies, and so break old logs |
| | **Check only results whose bits can reach memory, a call, a global or a branch,** with a predicted jump | `membrane/src/load/nans.rs`. One check of four remains in the reference app's loop |
| The time limit | Interrupt a turn with a signal | Not built. A long turn must also be able to sleep and go on |
| | **Four copies of each innermost loop** of up to 400 bytes that makes no call | `membrane/src/load/unroll.rs`. A module grows by at most an eighth and 16 KiB |

Winch and Pulley keep their own canonicalisation and are not unrolled. So `membrane/tests/instructions.rs` compares both rewrites with two engines that know nothing of them.

## What each gains

`farm.toml` ran for 10 s with seeds 71010 to 71012 on 32 quiet cores. The variants alternated, by temporary switches in one build. The rewrites are `72a15809`.

| | µs an input | Median above the floor, ms | A turn in µs, on a shared machine: the best and the median of nine |
|---|---|---|---|
| Before | 107.6, 100.0, 105.3 | 3.17, 3.01, 3.17 | 9.4, 9.6 |
| NaNs only | 100.9, 93.3, 99.9 | 3.12, 2.93, 3.12 | 6.1, 8.3 |
| Unrolling only | | | 7.7, 10.9 |
| **Both** | 100.2, 83.7, 89.7 | 3.14, 2.84, 2.94 | 5.7, 8.3 |
| Both, and each copy prefers the pool thread that ran it last. Not kept | 102.4, 95.2, 93.8 | 3.13, 2.99, 3.02 | |

The NaNs gave 5 to 7 µs each time. **Unrolling's gain is less sure.** It gave 1, 10 and 10 on the farm, and none in the median turn on a busy machine. The last row may be the same as the one above it, with noise.
Compiling QuickJS for all three engines took 10.8 to 13.0 s before, and 11.5 to 13.3 after. No other app's turns were timed.

The load is unchanged at 1,000 steps, so `compute_us = 10` now overstates a Cranelift turn on these processors. `statite plan` errs on the safe side by as much.

## Other runs

Each is one run on a quiet machine, with both rewrites. Machines differ by about 15%, so compare these only with care.

| | |
|---|---|
| `farm.toml`, 110 s, seed 71030, while being traced | 97.6 µs an input, a median of 3.04 ms above the floor, and a pause of 6.0 ms at p50 and 9.6 at p95 |
| `demo.toml`, seed 71063 | **3.0 cores,** where an earlier machine had 2.5. The two builds were not compared |
| `dense.toml`, 25 s without its fault, seed 71061 | No refusal. The median was **4.8 ms** above the floor, and p99.9 **35**. Hosts took 17.6 cores and the lab 10.5 |
| `lossy.toml`, 40 s, seed 71060 | Every input was served, with no refusal. 37 handovers paused for 18.3 ms at p95, beside a control of 16.1. It failed only for being too short |
| `farm.toml`, 12 s, seed 71062, without and with WebSockets | A median of 3.11 and 3.24 ms above the floor. At p99, 4.6 and **10.8** |

The last four had [three changes to the fence](unreleased/what-a-pause-is-made-of.md), which have since been removed.

## The slowest inputs

The run of 110 s was traced in three ways, which themselves caused some stalls.

| Trace | Found |
|---|---|
| The scheduler, for 12 s | A thread on a client's path waited 43 to 60 µs for a core on average. 71 of 470,000 waits were over 0.8 ms, and most of their time was behind the lab's main thread or the tracer. No thread of a host's stood out |
| The disk, for 55 s | It completed nothing for 3 to 10 ms about 16 times, always with a piece of a base in flight. In half of those, the kernel was also writing back cached pages. Only one had a read, so the last entry's suspect is cleared |
| Steps of the live thread's rounds | About 200 took over 0.8 ms. Eleven were probably notices, which write a line to the log, and the longest of those took 5.6 ms |

The three worst seconds were 49, 99 and 109, which fits the kernel's writing back every 5 s. Whose pages those are was not found.

A quarter of the log writers' syncs also wrote the file's inode. That is a third trip to the disk, and probably comes of this file system having no journal.

## An idle host

A host that held nothing had its four threads, but took 13 to 41 ms of processor time a second. Half of that was making P-384 keys, to dial hosts that it had no need of. With both of those fixed it takes 1.7 ms, in a debug build on a busy machine.
That is under 3 cores for 1,600. The rest was not profiled. The check of the bases' disk still starts a thread twice a second.

## Why the targets are missed

The farm's target is 70 µs. Its app now needs an estimated 30, two fifths of that on the hosts that use Winch, and bases need 6. That leaves 34 for the runtime, which takes 50.

The runtime's profile is flat. Only copying and waking other threads have over 1 µs each. A lookup at the end of a small tree took about 0.7 µs a call, which is a few cache misses. So the cost is still that of cold caches after each sleep.
Shards would add sleeps, and buffers that are read in place could save at most the 2.8 µs of all copying. Neither was built.

`dense.toml` needs 28 of 32 cores with its lab, so its threads wait for cores. `uneven.toml` needs more, and was not run again. Nor was `baseline.toml`.

## What to try next

- Unroll under Winch too, if something else can check the rewrite.
- Profile-guided optimisation, which suits cold code. It needs a profile that is made again for each release.
- A longer tick where a site has many sessions. It is the one change known to save much, and it adds to the median.

## Adding up as it goes

Once both rewrites were back, the app's code had 21,100 samples where it had had 29,600. That was four sessions of `farm.toml` on four cores of a busy machine, once each.

**The loop was still far from its limit, and I had called it the roofline without reading it.** Cranelift leaves each load where the module has it, and puts arithmetic off until its result is stored or tested.
So the filter's 14 loads came first, went to the stack and came back. Unrolling made that worse: the sums of all four copies were put off to the loop's end. A step had about 85 instructions, of which 28 only moved values to the stack and back.

| Option | Verdict |
|---|---|
| Turn Cranelift's optimiser off, so that the module's order stands | Not built. Every access would load the memory's address again |
| Store every variable that a loop carries, after each copy of its body | Not built. One body's 14 loads are already too many, and it would add stores to loops that need none |
| **Count the loads that each value waits for, and store a sum that has eight** | `membrane/src/load/sums.rs`. The store goes to a global that nothing else reads, so results are the same |
| Both earlier rewrites under Winch too | No gain. Its best turn took 10.0 µs with them, and 9.2 without |
| Let the module define its memory, which spares Winch a load for each access | Not built. That is 14 of a step's 165 instructions, or about 1 µs an input on the farm, and nothing under Cranelift. Workers share the module, and need another limit on its memory |

Times are in µs, and are the best of five alternating runs on a busy machine, where one build's best varied by about 5%. The first nine are Rust libraries and loops, built with SIMD. All rows have the NaNs' rewrite.

| | CRC-32 | SHA-256 | XXH3 | Convolution | JPEG | H.264 | Blur | Dot product | Sort | The reference turn |
|---|---|---|---|---|---|---|---|---|---|---|
| Not unrolled | 176 | 1,071 | 25 | 2,064 | 1,429 | 20,015 | 132 | 512 | 848 | 6.7 |
| Unrolled | 172 | 1,032 | 24 | 1,932 | 1,322 | 18,657 | 122 | 294 | 915 | 5.7 |
| And a store at 6 loads | 168 | 1,056 | 19 | 1,833 | 1,316 | 20,187 | 129 | 305 | 795 | 4.3 |
| **At 8** | 160 | 1,040 | 19 | 1,906 | 1,353 | 18,757 | 127 | 306 | 759 | 4.0 |
| At 10 | 164 | 1,112 | 21 | 1,998 | 1,400 | 20,528 | 135 | 310 | 961 | 5.2 |
| At 13 | 159 | 1,061 | 20 | 1,948 | 1,367 | 20,168 | 132 | 304 | 937 | 4.9 |

In a quieter minute the reference turn took 5.6, 4.7 and 3.7 for the first, second and fourth rows. XXH3, CRC-32 and the sort gain too, and the rest are within the noise. Compiling took the same time.

A turn without compute takes 0.5 to 0.8 µs in a warm loop, and the runtime about 5 on the farm. That profile is flat, and the largest parts are waking threads and allocating.
So entering Wasm once for a whole batch could save a few tenths of a microsecond at most, and was not built. Digests take under 0.3 µs a turn.
