# Reusing freed blocks

A busy thread keeps the blocks that it has freed on a stack for each size, in front of mimalloc (`crates/sys/src/block_cache.rs`).

## The problem

mimalloc took 8% of the live threads, 9% of a station's thread for hosts, and 19% of the lab's load thread. Most of that was in the instruction that reads the next free block.
It goes through a whole page of blocks before it uses one again, and returns a block to the thread that made it. Either way the block is no longer in the processor's cache.

## What it gains

By itself it saved 7% of `cost.toml` on 32 quiet cores, in one run: 55.7 µs an input against 59.8. With it, no function of mimalloc is among the 25 that take most of a live thread's time.

## Would a library do as well?

A build with the system's allocator ran `cost.toml` with seven small sessions on four cores, with each library preloaded. The machine was too busy for times to mean anything: they ranged from 60 to 72 µs an input, in no order.
So these are shares of the live threads' samples outside the kernel, in two runs each. The last column takes the protocol's own code as the unit, so that it also counts cache misses that an allocator leaves to its callers.

| | In the allocator, % | All samples, for each in the protocol |
|---|---|---|
| **mimalloc with the cache** | 5.8, 5.8 | 3.40, 3.43 |
| jemalloc 5.3 | 8.1, 7.7 | 3.53, 3.51 |
| tcmalloc 2.10, minimal | 10.1, 13.0 | 3.52, 3.89 |
| The C library's | 17.2, 17.8 | 3.91, 3.90 |

jemalloc comes close, since its threads' caches are stacks too. It would cost about 1% of a host, serve every thread unasked, and remove 200 lines of `unsafe`.
It was not taken, because an allocator also decides how much memory stays resident and [which thread returns it](tail-latency.md), and there was no time to measure those again. [An earlier trial](live-path.md) found it no better than plain mimalloc. It is the one to try if the cache ever gives trouble.

## Left alone

- A thread must ask for the cache, because it may hold up to 8 MiB. Live threads, the pools, the log's writer, a station's threads, headsets' loops and the lab's load threads do.
- The Rust client's thread does not. Its allocator is its program's.
- What remains is spread thinly: no caller's allocations take over 0.4% of a host's busy threads.
