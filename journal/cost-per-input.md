# The cost of an input

A source sends each entry at once to one follower only, and the live thread writes the log itself through io_uring. An input now costs 22 to 25% less with no compute in the app and 9% less on the farm, which is well short of the 45% and 25% that were wanted, and the pause is longer.

## The problem

`cost.toml` cost 57 to 72 µs for each input over three hosts, depending on the machine, of which the app's own turns are about 16. The rest is mostly waking threads and sending packets, which cost the same whatever they carry. So the ways to save are fewer wake-ups and fewer packets.

## What was tried

One run of 25 s each, with one build and its settings switched, on one idle machine with 32 AMD EPYC cores. These steered the work. The alternating pairs are in [the results](past-runs.md).

| Design | µs per input, under load | Above the floor p50, ms | Control p95, ms |
|---|---|---|---|
| Both followers prompt, a thread writes the log | 71.9 | 2.56 | 4.5 |
| One follower prompt | 63.7 | 2.46 | 7.7 |
| **And io_uring** | **56.3** | 2.41 | 6.5 |
| And 10 ms of gathering for the other follower, in place of 5 | 55.3 | 2.40 | 4.6 |
| And at least 200 µs between rounds | 52.7 | **3.48** | 8.1 |

The control p95 of single runs is mostly noise. The last row breaks the limit of 3 ms above the floor, for 5%. Gathering for longer saves 2%, and doubles what the second follower has to sync when it is suddenly needed.

**One prompt follower.** A commit needs one follower, so the other can have its entries in batches. But that other follower was what hid the first one's stalls. So the source watches its oldest uncommitted entry, and when that is 3 ms later than the round trip explains, sends to everybody at once for 100 ms. It does the same near a fence and while voters change. The standby is preferred as the prompt one, since it is the one that takes over after a loss.

**io_uring.** A sync used to cost two wake-ups, of the writer's thread and then of the live one. Now the live thread submits the write, and finds its completion beside its socket. Where io_uring is forbidden, or `protocol.io_uring = false`, the thread does it as before. The kernel's workers took 0.9 µs an input more with it, which the report's cost does not count; `benches/threads/run.py` does.

A killed process's write can still be in the kernel after the process has gone, and could land after its replacement has read the log. A lock on the file, which the kernel holds until then, makes the replacement wait.

## Against the earlier host

In [three alternating pairs](past-runs.md#before-and-after-cells), `cost.toml` went from 80.3 to 62.4 µs and from 81.3 to 60.8, and the farm from 114.8 to 104.6. In the other runs the machine was disturbed, and there was no saving:
104.3 to 102.1 on `cost.toml`, and 147.3 to 150.6 on the farm. One farm had only its later side disturbed, and went from 115.1 to 147.9.

Latency paid for it, it seems. The control's median rose from about 2 ms to between 3.7 and 5.9, and the farm's pause p95 was 11.5 ms against 5.9. The pairs include every other change to the host and the lab, so they do not show that the single prompt follower is the cause.

## What is left

| Thread | µs per input |
|---|---|
| Live threads | 34 |
| Running turns | 10.5 |
| Replaying them | 6 |
| Bases | 2.5 |
| Placing threads on cores | 1.8 |

The live thread's profile is flat: 16% wake-ups and the interrupts that they send, 9% copying, 6% telling the virtual disk of a write. Reaching 0.55 of the start would need its 34 µs halved, and nothing that large is left in it.

## Not built

- **Turns on the live thread.** It saves two wake-ups a batch, but a turn's length is not known beforehand, and one long turn would stop every session. It had been tried before, and doubled p99.
- **Longer batches at the client.** They divide every cost, and add to every input's latency, of which only 0.6 ms is to spare.

## Wrong guesses

Two prototypes had each saved a fifth, and I expected the savings to multiply. Each saved 11 or 12% here. Both remove syncs and wake-ups of the same follower, and being hurried near fences gives some back.
