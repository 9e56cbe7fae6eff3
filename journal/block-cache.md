# Reusing freed blocks

A busy thread keeps the blocks that it has freed on a stack for each size, in front of mimalloc (`crates/sys/src/block_cache.rs`).

## The problem

mimalloc took 8% of the live threads, 9% of a station's thread for hosts, and 19% of the lab's load thread. Most of that was in the instruction that reads the next free block.
It goes through a whole page of blocks before it uses one again, and returns a block to the thread that made it. Either way the block is no longer in the processor's cache.

## What it gains

By itself it saved 7% of `cost.toml` on 32 quiet cores, in one run: 55.7 µs an input against 59.8. With it, no function of mimalloc is among the 25 that take most of a live thread's time.
