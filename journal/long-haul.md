# The long haul

Nothing may grow with the number of handovers. [`scenarios/long-haul.toml`](../scenarios/long-haul.toml) has four full-size sessions
go round a ring of eight hosts for 35 minutes, with a stay of 6.3 s and a fresh base for each. The source is killed, and its disk emptied,
after one minute and after 34.

    statite run scenarios/long-haul.toml [--seed 2]

Its state is incompressible from the start. The runs below had the reference state, and their scenario is now
[`long-haul-ageing.toml`](../scenarios/long-haul-ageing.toml); [the last section](#a-state-that-does-not-age) says why.

Each run had a virtual machine with 8 AMD EPYC cores to itself. Hosts used 2.8 of them and the lab 1.4.

| | `a822f8a`, seed 1 | `a822f8a`, seed 2 |
|---|---|---|
| Verdict | **Passed** | **Failed** |
| Handovers per session | 333 to 335 | 299 to 334 |
| Inputs served | all 33,599,968 | 32,755,854 of 33,599,965 |
| Pause p50, p95, max, ms | 5.7, 7.6, 20.1 | 6.5, 10.4, 52.6 |
| Control p95, ms | 6.7 | 11.4 |
| Longest time to resume | 1.44 s | 1.42 s |
| Growth of link bytes | 0.999 | 1.169 |
| of processor time | 0.956 | 1.052 |
| of memory | 1.002 | 1.010 |
| of disk | 0.998 | 0.984 |
| of open files | 0.998 | 0.989 |
| Rise of pause p95 | 0.23 ms | 0.60 ms |

**The failure.** At 1,889 s, with no fault, one client was refused for good because its outputs were not the session's. That is how
[the audit](audit.md) met the bug that `b02a951` fixed, in which two reports of one copy could overtake each other; this build had it, and I did
not trace it further. The session went on moving with no client to count its handovers, which is why bytes per handover seem to grow.
The pause was over its limit as well, on a machine whose control was too.

**Why a ring.** In a mesh with two hosts in range, a session leads on every second host and needs two bases per handover. On a ring it
leads on each. A mesh would move twice the bytes at this pace, and was not tried.

**One machine, not three.** In trials of 40 s, pause p95 was 9.1 and 10.9 ms on one machine, and 41.7 ms spread over three, whose network
made the emulator 8.5 ms late at the 99th percentile. A `round_interval` of 500 µs gave 6.9 ms and a third less cost, but put median
latency 3.4 ms above the floor, over its limit.

The same question over 100,000 handovers is answered [in the simulator](simulation.md).

## After bases were always packed

At `ff997a7`, seed 1, on the same kind of machine, the scenario **fails**. All 33,599,968 inputs were served through 333 or 334 handovers each, pause p95 was 9.2 ms, and both crashes
took half a second. But link bytes grew by 1.19, disk by 1.17 and processor time by 1.15, and pause p95 rose by 2.9 ms. Memory and open files stayed at 1.01 and 1.00.

The likely cause is not the handovers. The app scatters noise over its state for 35 minutes, so the state packs less and less well. While bases went unpacked that could not show,
and now a base starts 29% smaller and creeps back. I did not confirm this with a run. Unpacking them again should flatten the ratio, by making every early handover dearer and the
[disk's stalls](tail-latency.md) worse, so I left it. The promise as written is missed.

**Since confirmed**, at `b10b69a`, on two such machines at once. The app makes 17 million writes of eight random bytes in that time, into 34 million words.

| | Verdict | Growth of link bytes | of disk | of processor time | MB per handover | Pause p95, control p95, ms |
|---|---|---|---|---|---|---|
| As written | Failed on growth | **1.19** | **1.15** | 1.05 | 229 | 8.9, 7.8 |
| `--set load.incompressible=1.0` | Failed on the pause | 1.02 | 1.00 | 1.06 | 281 | **12.1**, 10.6 |

So nothing in the runtime grows. With bases unpacked the scenario would probably pass, by sending 281 MB where it now sends 229. I have kept the smaller bases.

## A state that does not age

`long-haul.toml` now sets `incompressible = 1.0`, and differs from the old scenario in nothing else. Promise 14 is about what the runtime does per handover,
and the old scenario measured a change in the workload as well. The limits are the same, and each handover moves more bytes than before.

**Does ageing also explain processor time**, which grew by 15% and 18% in single runs? Only a small part. `cargo bench --profile dev -p statite-reference --bench ageing`
runs the app to each age and times one base, hash included. These are medians of 15 on a shared AMD EPYC, with the ages taking turns.

| Age, minutes | Base, MB | Packing, ms | Unpacking, ms | The same if incompressible |
|---|---|---|---|---|
| 0 | 182 | 127 | 78 | 268, 43, 40 |
| 5, which the promise takes as early | 200 | 125 | 75 | 268, 44, 41 |
| 15 | 215 | 152 | 82 | 268, 44, 41 |
| 25 | 230 | 175 | 89 | 268, 43, 41 |
| 32, which it takes as late | 237 | 183 | 91 | 268, 44, 40 |

So the base grows by 18.5%, which is the growth of link bytes, and packing and unpacking it by 74 ms. But hosts spend 3.8 s on a stay, nearly all of it on inputs, so that is 2%.

The further bytes must also be sent and stored. Two runs of 150 s with two sessions, side by side on one machine, had `incompressible` at 0.715 and 0.85. They sent 219 and 282 MB per handover,
and an input cost 148.2 and 150.0 µs. The second one's bases were not worth packing, which saved it about 3%. So 63 MB cost about 4%, and the 37 MB of ageing between 2 and 3%.

**Ageing accounts for 4 or 5 points of the 18.** The rest has another cause. I think that it is the machine: the same scenario has given 0.96, 1.05, 1.05 and 1.15, and
with a state that does not age it gave 1.06. That is not proved, since those runs did not measure the machine. A report now has `compute_us_per_input.by_minute`,
the time of the same fixed work throughout the run. If it stays flat while `growth.cpu` rises, the runtime is at fault.

**The independent check** accepted the new scenario only as an addition. A tenth of its larger bases is 28 MB where it was 23, and it cannot see packing get worse.
So `long-haul-ageing.toml` stands as a miss of promise 14.

**The new scenario has not been run at full size.** One run at `e0dac8d`, with states of 32 MiB on a machine that was overloaded with builds, **failed**. It had refusals with no fault,
and one host answered while out of range. Link bytes grew by 0.999, processor time by 1.07, memory by 1.09 and disk by **1.16**, while the fixed work took 12.8 to 14.3 µs.
I traced neither the late answer nor the disk's growth.

## What grows

Four runs of 35 minutes at `3a21ace0`, with `lab.poll=false`, on a machine of 32 cores whose load was 35 to 300. So their times and processor time say nothing, and all four failed on the pause and had refusals.
Every input was served, and every safety promise kept. Every file's size was noted each 5 s.

| Scenario | Sessions | State, MiB | Pool's limit, MiB | Handovers each | Growth of link bytes | of disk | of memory | of open files |
|---|---|---|---|---|---|---|---|---|
| `long-haul` | 2 | 256 | 768 | 328 or 329 | 1.06 | 1.04 | 1.08 | 1.00 |
| `long-haul-ageing` | 1 | 256 | 512 | 331 | **1.26** | **1.27** | 1.06 | 0.99 |
| `long-haul` | 2 | 32 | 2,048 | 318 to 327 | 0.84 | 1.07 | 0.94 | 1.01 |
| `long-haul-ageing`, seed 2 | 2 | 32 | 2,048 | 314 to 317 | 0.84 | **1.14** | 0.98 | 1.01 |

The first two ran side by side, as did the others. The scenarios have four sessions, for which the machine had no room. These are MiB on disk, in the second five minutes and in the last:

| The same runs | Bases, whole and unfinished | Logs | Pool | All else |
|---|---|---|---|---|
| `long-haul` | 1,925, 1,937 | 631, 625 | 166, 255 | Under 2 |
| `long-haul-ageing` | 760, 887 | 482, 474 | 54, 262 | Under 1 |
| `long-haul`, small | 245, 242 | 616, 642 | 136, 162 | Under 1 |
| `long-haul-ageing`, small | 237, 243 | 616, 637 | 173, 229 | Under 1 |

**The ageing run's bases are the workload's.** One grew from 201 to 237 MB, or by 1.18. The remaining 1.06 of its link bytes is what the incompressible run had at the same time, while the machine was most loaded. Transfers that were repeated would explain it, but were not counted.

**The pool is the system's.** After 11 minutes the ageing run's pool gained one more base, and kept one from then on. The small runs' pools began at 80 MiB, and rose for a quarter of an hour. That probably explains the 1.16 above. See [T9](bugs/t9-growth.md).

## States too small to hide a leak

`long-haul-bare.toml` ran for 33 minutes, once, after [bases had begun to reuse memory](cheaper-bases.md#what-came-back). Twelve sessions of 4 MiB made 314 handovers each, and every input was served.

| Growth of link bytes | of memory | of disk | of open files | of processor time |
|---|---|---|---|---|
| 1.001 | 1.011 | 1.002 | 1.006 | **1.22** |

Nothing that is counted in bytes or files grows, so the ageing run's link bytes are the app's entropy. **Processor time missed its limit, and this run cannot say why.** Its four cores also ran other tests, most heavily in its last third.
