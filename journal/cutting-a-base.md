# Cutting a base without stopping the app

**The problem.** A base is the app's whole state at one log position, and taking one may not stop a source
for more than 1 ms. Stopping and copying 256 MiB into fresh memory takes 66 to 98 ms here. So another thread
must copy while turns go on, and something must say which pages were written meanwhile.

**The choice.** Every module is compiled twice. In the second variant each store also sets one byte, a *card*,
for its page. Both variants are instantiated around the same memory, and since the call stack is empty between
turns, switching is only a matter of copying the globals. An app runs the marking variant while a cut is under
way, and the plain one for the rest of its life.

## What was tried

Both ways were built behind the same interface. They copy in rounds until at most 256 pages are stale, and copy
those between two turns.

- **Kernel:** asynchronous userfaultfd write-protection, read back with `PAGEMAP_SCAN`. Arming and re-arming are
  on the copying thread, so the stop holds only one scan. Added in `9b25a5e`, removed in `c5d3d16`.
- **Cards**, as above.

`cargo bench -p statite-reference --bench membrane` at `9b25a5e`, with `STATITE_CUT=kernel` and
`STATITE_SMALL_PAGES=1` for the other columns. Eleven cuts each, every image compared with a stopped copy. The
four columns ran side by side on a 32-core virtual machine that had other work on it.

The longest stop in a cut, in ms, as median / worst:

| | Cards | Cards, 4 KiB pages | Kernel | Kernel, 4 KiB pages |
|---|---|---|---|---|
| 256 MiB, reference load | **0.10 / 0.15** | 0.12 / 0.22 | 0.76 / 1.01 | 0.73 / 0.89 |
| 256 MiB, 16,000 pages/s | **0.15 / 0.25** | 0.39 / 0.48 | 0.93 / 1.09 | 1.06 / 1.23 |
| 256 MiB, 200,000 pages/s | **0.47 / 0.65** | 0.60 / 0.83 | 0.94 / 1.86 | 1.32 / 1.66 |
| 1 GiB, reference load | **0.23 / 0.34** | timed out | 1.40 / 1.89 | timed out |

("Timed out" is the 40 s that I gave each column, not a cut that failed.)

| | Cards | Cards, 4 KiB pages | Kernel | Kernel, 4 KiB pages |
|---|---|---|---|---|
| Whole cut of 256 MiB, median | 95 ms | 308 ms | 120 ms | 365 ms |
| Rounds at 200,000 pages/s | 7 | 10 | 16 | 32, the cap |
| A turn with no compute: normally, and during a cut | 1.02, 1.08 µs | 1.26, 1.30 µs | 0.96, 1.78 µs | 0.93, 2.41 µs |
| Stop and copy 256 MiB | 98 ms | 307 ms | 66 ms | 338 ms |
| Freeing that copy | 2.8 ms | 95 ms | 2.3 ms | 91 ms |

The kernel's stop is mostly its scan, which reads eight bytes of page table for every page, so it passes 1 ms
somewhere between 256 MiB and 1 GiB however little the app writes. Cards need no Linux 6.7 and no system call
that a container may forbid, work the same under the interpreter and on any processor, let several cuts
overlap, and need no `unsafe`. There was no case left for keeping both.

Huge pages matter more than the choice does: three times less processor time for each cut, and thirty times
less to free an image. Every region asks for them.

## What cards cost

The reference app makes few stores, so it hardly notices. SQLite makes many. Two runs of the benchmark's
`sqlite` part at `b1660c6`, on a machine loaded to more than twice its cores:

| One insert, in µs | Normally | During a cut |
|---|---|---|
| Cranelift | 12.9, 14.9 | 14.4, 17.5 |
| Winch | 22.7, 23.1 | 25.8, 30.3 |

That is 11 to 31% more, for about a tenth of a second. The lasting price is that every module is compiled
twice, on two threads: SQLite took 5 s under Cranelift and 0.7 s under Winch in those runs.

## Restoring costs nothing

Rewriting also removes a module's data segments and start function, which the host applies once, at birth.
Instantiating then has no effect on memory, so an instance can be put around any image where it lies: 0.5 to
0.7 ms for 256 MiB, and 0.1 ms to turn a stopped instance back into an image. Receiving a base and leaping over
a backlog are therefore just writes to a byte slice. Hashing the pages of 256 MiB for a leap took 49 to 71 ms.

## Wrong guesses

- I began by treating the kernel as the real mechanism and cards as a fallback that would slow every store for
  ever. Seeing that two variants can share one memory removed that cost, and with it the reason for the kernel.
- The first benchmark showed a 1 GiB cut finishing in 1 ms, and every image equal to its stopped copy. Both were
  empty. Wasmtime does not consult the engine's memory creator for a memory that the host makes, so the app was
  running in another mapping. Only the absurd number gave it away. `907d5f1` fixed it and asserts the address,
  and the tests now restore from an image's bytes and compare with a copy that was never cut.

## What is left

An app that writes more than 256 different pages during even the shortest round never gets below the
threshold. After 32 rounds it is stopped for as long as its stale pages take, which can exceed 1 ms. None of
the loads above came near that with cards. Copying on first write would close the gap, at the price of a test
and a branch before every store during a cut.

Each cut copies into a fresh mapping. On this virtual machine, memory that the guest has not used lately is far
slower to touch, and the slowest cut of 256 MiB took 1.2 s in the background instead of 95 ms. A spare region
kept warm would avoid that, but every host would hold a whole image's memory for it. Not built.
