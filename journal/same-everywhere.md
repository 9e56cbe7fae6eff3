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

The native limit is three times the counted one. The test recurses through frames of 40 live vectors, each
twice the size that it is counted as, and finds the same deepest call on all three engines.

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

A limit in elapsed time would end a healthy session whose host was frozen in mid-turn. Fuel is exact, but it
adds counting to every block and means nothing to an author. Instead a thread ticks every 25 ms, and a turn is
charged for each tick at which it was found running, so a freeze of any length costs one. Only the source's
verdict counts: a turn that fails there is never logged. Replay allows forty times as long.

The weakness is that one long instruction, such as filling gigabytes, also costs one tick. A loop of those ends
later than its limit says, though it does end.

## NaNs

Canonicalisation is on, and a test feeds a NaN with a payload through scalar and vector operations on all three
engines. It has a price that I did not expect: see `reference-app.md`.
