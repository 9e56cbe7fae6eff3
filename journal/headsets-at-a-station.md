# Headsets on WebSockets, and 65 of them at one station

Two targets: headsets at stations that are processes of their own are within 1 ms of the lab's clients at the median, and one station carries 65 reference headsets.
[One tick](one-tick.md) had measured 0.49 ms for the first, before both stations noted. The second had only run on too few cores.

## How to measure them

`--set stations.websocket_share=1` runs a scenario on WebSockets, with the same checkers. Every scenario accepts it but `faults.toml`, which cuts a client's own link: a WebSocket crosses no emulated one.

`scenarios/full-station.toml` has 65 headsets, which all choose the first of two stations. Their traffic is the reference load's. **The hosts' side is lighter:** 4 MiB of state and no compute.
At the farm's 120 µs an input, 65 full sessions would need 31 cores for the hosts alone. `statite plan` gives this one 22 with the lab.

## What an input costs a station

Six reference headsets at a site's only station, with hosts and lab on the same three cores of a busy machine. Those cores were full, so only the counts mean much. Two alternating pairs of debug builds, counted for 2 s by `perf stat`:

| For each millisecond, which has 24 inputs | Before | After | Needed |
|---|---|---|---|
| Reads of TCP | 9.0, 8.6 | 4.8, 4.2 | One for each headset that has sent something |
| Writes of TCP | 1.6, 1.6 | 2.0, 1.6 | One for each headset that has an output |
| Sleeps in `ppoll`, of the loop and the thread that talks to hosts | 2.4, 2.4 | 2.9, 2.4 | One for the tick, and one for each arrival from a host |
| All system calls | 22.1, 21.9 | 20.6, 17.8 | |
| µs of the station for each input | 22.2, 22.1 | 22.0, 21.4 | |
| Median above the floor, ms | 23.1, 22.8 | 23.9, 24.6 | |

**The change:** each socket was read until it said that it would block. A read that leaves its buffer unfilled already says so. That halves the reads, and **gains at most 3% of processor time, which is within the noise.**
The "after" build also had the lab's change below, which is the suspect for its worse median. The two were not run apart.

In a release build the headsets' loop is half of the station, and half of that is the kernel's. The thread that syncs and the one that talks to hosts are a quarter each.
No function of the loop's own has over 2%. The largest item is being woken, which is paid for each tick and not for each headset. Six headsets cost 22 µs an input, where 65 once cost 4.8.

From reading the code, the terminal adds one allocation and one copy to an input, and one allocation and two copies to an output. Page faults were under 0.002 an input.
With 300 inputs of 64 KiB a second, copying and filling buffers were 4% of the station, encryption 1% and switching threads 20%. Large inputs are bound by [the window](one-tick.md#small-and-large-inputs), so the copies stayed.

One headset, with logs in memory, in a release build from before the change, was 1.20 and 0.67 ms slower at the median than a client in the lab (two seeds, 10 s, a busy machine).
A load thread that sleeps sends a headset's inputs up to a millisecond late, before they wait for the station's tick. One that polls sends each at once, as the JavaScript client does.

## With outputs released at the station

Headsets take that path with no change to the terminal, since its loop waits in the same `Hub`. These are debug builds of `9a73e8b4`, with one reference headset and logs in memory, for 8 s each, on three cores of a machine with a load of 40.
Every thread sleeps when idle. The runs alternated, with seeds 1 to 3 twice.

| Median above the floor, ms | First round | Second round |
|---|---|---|
| A client in the lab's station | 3.48, 3.15, 3.02 | 3.85, 3.72, 3.20 |
| A headset on a WebSocket | 4.84, 5.07, 4.68 | 5.38, 5.00, 4.47 |
| The same, sending each input at once (`clients.batch_ms = 0`) | | 4.79, 5.38, 3.78 |
| A headset before that commit | 10.49 | |
| A client beside the stations, which keeps the long path | 9.55 | |

**Here the gap is 1.3 to 1.9 ms, which misses the target.** Without the lab's own batching it is 0.6 to 1.7. The rest was not traced. The suspects are the two more threads that must be woken, and the stations' link, which now joins two processes.

## Tried and dropped

The lab reads every WebSocket of a thread whenever any is readable. I had it poll first, and give a turn only to the sessions that were ready.
But those needless turns are also what sends a polling thread's inputs at once. Without them headsets sent batches, which is an easier load for a station and a later one. It was not kept.

## Left alone

- One thread takes every session's notes from the hosts. It is the only part of a station that more cores do not help, so look there first if 65 do not fit.
- The WebSocket library moves its whole buffer after each partial write. A slow headset with megabytes unsent can so delay the other 15 of its loop. That was read, and not measured.
- On three cores, `full-station.toml` with a two-hundredth of its load refused every session for good: its 48 host processes used 2.3 cores. It did the same with no WebSocket.
  With six hosts, one cell and six inputs a second each, all 65 headsets were served at one station.

## On a quiet machine

Not yet measured, so neither target is shown to be met.

    statite run scenarios/farm.toml --duration 60s --seed SEED --out DIR [--set stations.websocket_share=1]
    statite run scenarios/full-station.toml --out DIR
