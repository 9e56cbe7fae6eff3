# A turn's time

A new turn is charged the processor time of its own thread, read only when a 25 ms tick finds it running. Replay of
a committed turn has no time limit, and stops only if the host discards the copy.

## The problem

A turn was charged one tick for each tick that found it under way. That forgave one long freeze, but not many short
waits: a thread that gets a twentieth of a core sees nearly every tick. I had tested only the freeze.

Sixty sessions on three one-core hosts were each given one turn of about 260 ms at once, against a limit of 1 s. Of the
60, 59 failed for time. With processor time none did, and all 60 inputs were acknowledged.

## Options for new turns

- *Elapsed time.* Fails a healthy turn whose host was frozen.
- *Fuel.* The same everywhere, but it adds counting to every block and means nothing to an author.
- *Read the thread's clock as every turn starts.* That is a system call, on turns that take 0.8 µs.
- *Read it at ticks.* Chosen. The time before the first tick is free, so a limit is reached late and never early. The cost
  does not show in [the benchmark](stack-limit.md#cost).

One tick costs at most 100 ms, because a kernel may count the pause of its virtual machine as processor time. So a loop of
very long instructions, such as filling gigabytes, ends later than its limit says, though it does end.

Processor time still depends on the engine and the processor, so a second host tries the turn before the app is blamed.

## Options for replay

Replay had forty times the limit. But Pulley is [about 70 times slower](reference-app.md#compute) than Cranelift on the reference app, so a
legal turn could be committed and then fail on every interpreter. A larger factor only moves that point.

A committed turn is known to end. It can loop only on a copy that has already diverged, so the limit went, and a tick now
asks whether the copy has been discarded. The price is that such a copy uses a core until then, and is not reported as diverged.
That, and instructions that escaped the limit, have [since been fixed](bugs/h4-turn-escapes-its-limit.md).
A turn that *failed* is not known to end, so running one again (`Wasm::replay_failed`) keeps the manifest's limit.
