# The reference app, and checking it from outside

**The problem.** "No divergence" compares a session with the same module run once, never moved, on the same
inputs and host-call results. Taking those results from a host's log would let hosts vouch for themselves.

**The choice.** Every turn emits exactly one output that carries the turn's number, what it handled, and what
its host calls returned. The checker merges all the clients' outputs by turn number, adds the payloads that the
clients sent, and replays. Two things followed. Overlays start only when the first client joins, because a
timer turn that nobody heard could not be checked. And host calls are spread over inputs by a ratio, not made
by timers, which would have needed outputs of their own.

A wrong bit of state may go unread for minutes: each input reads two scattered words out of 33 million. So a
last input digests all of it. The tests lose one bit in a move, and falsify each kind of record in turn.

## Compute

The load asks for 10 µs of real work with floating point under Cranelift. Times are for a whole turn at 1,000
steps, from `cargo bench -p statite-reference --bench membrane turns` on a machine shared with other work.

| Kernel | Cranelift | Winch | Pulley |
|---|---|---|---|
| Four resonators, all floating point (one run; not committed) | 22 µs | 11 µs | 1,620 µs |
| A 16-tap integer filter feeding one resonator | 13.7 µs | 21.7 µs | 990 µs |

The first kernel made the single-pass compiler twice as fast as the optimising one, which would have turned
the scenarios' slow hosts into fast ones. My reading is that NaN canonicalisation lengthens the chain of
dependent operations under Cranelift, while Winch uses a branch that is always predicted. I did not confirm it.

With the second, medians under Cranelift ranged from 10.7 to 14.9 µs between runs, of which about 1 µs is the
rest of the turn. I calibrated on the fastest, 100 steps to the microsecond, so the load errs on the heavy side.
The number is fixed: a slower processor should look slower.

I expected the interpreter to be ten times slower. That holds without compute (9.5 against 0.94 µs), but the
kernel is over seventy times slower, so a Pulley host can carry only light sessions.

## What a turn costs

With 1 MiB of state and no compute, a recorded turn took 0.30 to 0.68 µs under Cranelift. That includes the
app's own hashing and copying, two host calls, and the one allocation, which is for the output.
