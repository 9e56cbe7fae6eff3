# Against QEMU's live migration

## The question

The usual way to move a running program is to move its virtual machine. Is sending a log better than sending dirty pages,
and where is it worse?

## The benchmark

    benches/peers/run.py

Both sides move 256 MiB, of which 65% is noise, to a host that holds nothing, over a link with a delay of 3.6 ms each
way. Both change one word on each of 4,000 or 16,000 uniformly random pages a second. Statite runs the reference app
([`move.toml`](../benches/peers/move.toml)). QEMU 7.2 from Debian 12 runs [a guest](../benches/peers/guest.c) with no
operating system, a downtime limit of 10 ms, and a pace just under the link's, in four ways: plain pre-copy; with
auto-converge; with XBZRLE, which sends a page's difference from a cached copy; and post-copy with preemption, after one pass.

Each cell is the median of three runs, with the range. They were made on a virtual machine with 8 cores that ran nothing
else, except that QEMU's four ways at 100 Mbit/s ran side by side. Statite is 785d5cc with c61e1b9.

| Mbit/s | Pages/s | Way | Finished | Pause, ms | QEMU's own figure | Total, s | Sent, MiB | Work in the worst second |
|---|---|---|---|---|---|---|---|---|
| 1000 | 4,000 | **Statite** | 3 | 4.3 (4.2 to 4.4) | | 2.9 | 188 | 1.00 |
| | | pre-copy | 3 | 14.4 (13.5 to 14.4) | 6 | 2.6 | 295 | 0.99 |
| | | auto-converge | 3 | 14.4 (14.3 to 14.9) | 7 | 2.6 | 295 | 0.99 |
| | | XBZRLE | 3 | 12.7 (12.6 to 12.9) | 5 | 2.6 | 294 | 0.99 |
| | | post-copy | 3 | 24.3 (14.3 to 25.4) | 2 | 2.6 | 291 | 0.93 |
| 1000 | 16,000 | **Statite** | 3 | 4.6 (4.4 to 5.0) | | 3.0 | 196 | 0.99 |
| | | pre-copy | 3 | 16.1 (16.1 to 16.3) | 8 | 4.2 | 480 | 0.99 |
| | | auto-converge | 3 | 16.1 (15.5 to 16.3) | 8 | 4.2 | 480 | 0.99 |
| | | XBZRLE | 3 | 12.4 (11.5 to 12.4) | 4 | 3.6 | 406 | 0.99 |
| | | post-copy | 3 | 56.8 (53.3 to 79.6) | 3 | 3.3 | 368 | 0.35 |
| 100 | 4,000 | **Statite** | not recorded | | | | | |
| | | pre-copy | none in 90 s | | | | 1,034 | 1.00 |
| | | auto-converge | none in 90 s | | | | 1,035 | 0.98 |
| | | XBZRLE | 3 | 29.5 (28.9 to 31.6) | 13 | 43.7 | 496 | 0.97 |
| | | post-copy | 3 | 72.7 (62.4 to 86.5) | 27 | 39.3 | 450 | 0.02 |
| 100 | 16,000 | **Statite** | 3 | 5.4 (5.3 to 5.6) | | 21.7 | 256 | 0.98 |
| | | pre-copy | none in 90 s | | | | 1,034 | 1.00 |
| | | auto-converge | none in 90 s | | | | 1,034 | 0.99 |
| | | XBZRLE | 3 | 27.5 (21.9 to 28.4) | 14 | 45.4 | 515 | 0.97 |
| | | post-copy | 3 | 148.4 (23.2 to 151.9) | 1 | 44.7 | 512 | 0.00 |

Statite's pause is [the promised figure](../docs/promises.md): the worst latency that a client saw, less its usual one. QEMU's
runs from the guest's last sign of life on the source to its first on the target, and so includes the hop, which QEMU's own
figure does not. Work is the share of a second's inputs or writes that got done in it. Statite's bytes include the log that
all members were sent during the move.

## Where QEMU wins

- **It is quicker on a fast link at the lower rate**: 2.6 s against 2.9 s.
- **It costs nothing between moves.** Statite keeps three copies, sends every input to two other hosts all the time, and makes
  each answer wait for one of them: 7.2 ms here. That also survives the source's sudden loss, which QEMU's migration does not
  attempt; but for moving alone it is a high price.
- **It moves any program**, with threads, system calls and an operating system.
- **Its cost does not depend on inputs or compute.** A program that takes in much and writes little is cheap for it and dear for us.

## What differs

- QEMU emulated the processor, since hardware virtualisation did not start the guest on our machines. `--accel kvm` is
  there, and untested. It would change how dirty pages are found and what a stop costs, but not the bytes.
- The guest has no devices and no network to re-route, which flatters QEMU. Statite's pause includes the client's change of host.
- Statite compresses its base, and QEMU's compression was not tried. That is worth up to a third of the first pass.
- One-word writes are XBZRLE's best case, and its cache holds the whole guest. They are our best case too: an input of 80 bytes
  dirties two pages.
- The guest makes up for lost time, as a server with a fixed input rate would. That defeats auto-converge, which can finish only
  by making the guest do less.
- QEMU's link is a relay of streams, without packets or jitter. Statite's is the lab's emulator, with both.

## What it found

We expected QEMU never to finish at 100 Mbit/s, where the guest dirties 131 or 524 Mbit/s of pages. With XBZRLE it does.

It was Statite that did not. At 16,000 pages/s none of its first three moves finished, and at 4,000 they took 29.4 s. An
operator's request lapsed after 30 s, and the base, which went uncompressed, needed slightly longer. A base is now compressed
whenever the link is what holds it up (748aaab), and a request lives for two minutes (c61e1b9).

On a machine with a load average of 90, the same move sent 41 MB in 27 s. The courier backs off when round trips grow, and
cannot tell a queue on the link from a thread that waits for a core. That is still so.

## Statite again

At `b7c1cb2`, with `--ways statite`, on a machine with 8 cores. These are medians of three, and every move finished.

| Mbit/s | Pages/s | Pause, ms | Total, s | Sent, MiB |
|---|---|---|---|---|
| 1,000 | 4,000 | 4.5 | 3.1 | 187 |
| 1,000 | 16,000 | 4.4 | 3.3 | 194 |
| 100 | 4,000 | 4.5 | 21.0 | 209 |

A run of `b10b69a` on a noisier machine of that kind had pauses of 8 to 13 ms, and one of its twelve moves did not finish in the time allowed.
