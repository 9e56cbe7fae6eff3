# One behaviour on every host

A projection must do exactly what its source did, on another engine and perhaps another processor. Recording
host calls is the easy part. These are the other places where hosts could disagree.

## Stack depth

Wasmtime limits the native stack, and its three engines use frames of different sizes. A turn could then
succeed on the source and overflow on every successor, which would strand the session.

- *Give replay a larger stack.* The limit belongs to the engine, and one instance is first a projection and then
  the source. It would also leave an app's fate depending on where it happened to be. Not built.
- *Count in the module.* Chosen. A function that makes calls adds its own weight to a global on entry, keeps the
  sum in a local, and stores it before each call. Nothing has to be undone on return, and leaves pay nothing.

A function's weight was at first its locals and operands, and the native limit three times the counted one. That
was not enough: see [stack-limit.md](stack-limit.md).

## The monotonic clock

Hosts' clocks cannot be compared, yet the session's must never go back and must keep pace with real time.

- *Continue from the last reading.* Never goes back, but an app loses all the time since it last looked. An idle
  app that moves every 100 s would never see its one-hour timer fire.
- *Carry a wall-clock time in the base.* One host with a wrong clock would push the session's forward for good.
- *Treat each replayed reading as a lower bound, and run a local clock on from the best one.* Chosen. A move
  loses about the delay of one log entry. So that there is always a recent reading, the membrane takes one
  itself after a second without any. That costs an idle session one small log entry a second, and only if its
  manifest grants the clock.

## Endless loops

A new turn is limited in processor time, and replay is not limited: see [turn-time.md](turn-time.md).

## NaNs

Canonicalisation is on. A test runs over 300 numeric instructions on 400 pairs of awkward values on all three
engines; with canonicalisation off it finds 32 differences. It has a price that I did not expect: see `reference-app.md`.
