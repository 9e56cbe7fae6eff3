# The stack limit

A call counts towards the stack limit by its function's instructions as well as its locals and operands. Each
instance runs on its own real stack of 320 MiB of address space, 512 times the most that can be counted.

## The problem

The module counted 64 bytes a call plus 8 for each local and operand, up to 512 KiB, on a real stack of 1.5 MiB.
I had assumed that a frame holds only locals and operands. But Cranelift computes a repeated expression once and
keeps it in the frame across a call, and it moves expressions out of loops. A function with two locals can have a
frame of kilobytes.

So Winch acknowledged a turn that Cranelift could not replay. And the variant that marks pages computes an address
for each store, which is kept in the same way, so a turn overflowed only while a base was being cut.

## Options

- *Only enlarge the real stack.* No size is enough, since the real frame grows with the function's length and the count did not.
- *Turn the optimiser off.* The old count would hold, but every app would pay on every turn. Not tried.
- *Count real frames.* They differ between engines and processors, which is the problem itself.
- *Count every instruction as 16 bytes, on a small stack.* An interpreter's main function of 10,000 instructions could then recurse three times.
- *Count eight instructions as one byte, and give each 64 real bytes.* Chosen. Ordinary apps hardly notice: the mean frame of the
  `maintenance` example went from 140 to 155 counted bytes, and its largest from 344 to 488.

No thread has such a stack, so turns switch to one that belongs to the instance (`corosensei`). That also removed
the rule that a caller's thread must have 2 MiB.

## The margin

A frame holds only values that its function computed, of at most 16 bytes each. How many values a compiler derives from
one instruction is not specified anywhere, so the margin is measured. I lowered the real stack until a function that
recursed to the counted limit overflowed it, on x86-64.

| The function | Overflows | Fits | Worst on |
|---|---|---|---|
| 2,000 vectors on the operand stack; 100 vector locals at 20 joins | | 2 MiB | |
| Calls with 200 vector arguments and results | 2 MiB | 4 MiB | Cranelift |
| 500 vector operations before and after the call | 8 MiB | 12 MiB | Cranelift |
| 1,000 vector operations that can leave a loop | 16 MiB | 32 MiB | Cranelift |
| 1,000 stores in a loop | 32 MiB | 40 MiB | Pulley, during a cut |
| 900 `memory.copy` in a loop | 40 MiB | 48 MiB | Pulley, during a cut |

The worst uses under a fifth of the 256 MiB that the counted limit stands for. I had expected vectors to be the worst, and not the
interpreter's bounds checks on marks. `membrane/tests/stack.rs` has functions of these kinds, and five of its first eight
overflowed at different depths under the old rule. If the real stack ever does run out, that is reported as the host's failure, not the app's.

## Cost

Medians of five alternating runs of the `membrane` benchmark under Cranelift, in the development profile on a busy machine:

| A turn of the reference app | Before | After |
|---|---|---|
| 1 MiB, no compute | 0.79 µs | 0.79 µs |
| 256 MiB, no compute | 1.07 µs | 1.07 µs |
| The reference load | 11.0 µs (9.5 to 12.1) | 11.3 µs (9.6 to 11.7) |

A host with 40 small sessions grew by 0.5 MiB under either compiler and by 3 MiB under Pulley, and its page tables by 0.3 to 0.5 MiB.

Stack that an app has touched stays resident until its instance is freed, and `memory_mib` does not count it. An app built to do so can hold some 48 MiB
that way. A host with strict overcommit would be charged the whole 320 MiB for each copy.
