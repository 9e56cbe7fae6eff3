Open. **T10: planned handovers pause for over 10 ms at p95.** They do on the farm, which used to pass, and in `crossing`, `plane-pass`, `dense`,
`overload` and the fleet.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the results](../past-runs.md). In three alternating pairs of the farm, `2a20481` paused for 14.6, 6.6 and 6.4 ms, and
`171906a` for 14.0, 17.0 and 10.1. Only the last pair had the machine to itself.

## Cause
With the default `far_handovers`, light time alone breaks the limit for a far successor. The farm's cause is not known, but it is not that [the lab falls behind](k8-lab-falls-behind.md). These are three
alternating pairs of 400 s on an idle machine of 32 cores, each with six relay threads and four for the load. The relay was under 0.1 ms late at p99 in all.

| | Pause p95, ms | Control p95, ms | Stalls per session-hour |
|---|---|---|---|
| `2a20481` | 7.6, 6.3, 6.6 | 6.5, 3.9, 4.4 | 231, 9, 12 |
| `93cb9a9` | 12.0, 11.9, 14.2 | 9.1, 7.6, 7.7 | 463, 279, 335 |

Elsewhere the control is mostly as bad as the pause. The farm's longest stalls are [the shared disk's](../stalls-with-no-fault.md).

## Fix
Only the farm has been helped, by the last change below. The first suspects were [more frequent saves and the limit on the pool of files](../disk-per-copy.md), so `hosts.protocol.log_budget_mib` and `lab.file_pool_mib` were raised to 65,536.
Each row is one run of 210 s, with seed 7101, about 40 handovers and the same lab threads, on one idle machine. `dc53222` has [R22's second sync](r22-damage-to-the-last-frame.md#cost).

| | Limit lifted | Pause p95, ms | Control p95, ms | Stalls per session-hour | Disk, MiB a copy |
|---|---|---|---|---|---|
| `93cb9a9` | None | 10.2 | 6.1 | 84 | 323 |
| | The pool's | 10.2 | 6.6 | 162 | 336 |
| | Both | 10.4 | 9.0 | 316 | 295 |
| `dc53222` | None | 12.0 | 6.4 | 201 | 329 |
| | The logs' | 16.6 | 10.7 | 724 | 288 |
| | Both | 18.4 | 14.3 | 1,563 | 294 |

Lifting them gained nothing, so the defaults stay.

The next suspect was io_uring. These are two runs each of 140 s, with 24 handovers, taken in turn on another idle machine.

| | Pause p95, ms | Control p95, ms | Stalls per session-hour | Above the floor p50, ms | µs per input |
|---|---|---|---|---|---|
| `2a20481` | 6.7, 5.6 | 5.6, 3.9 | 98, 31 | 2.58, 2.40 | 126, 116 |
| `dc53222` | 6.9, 6.9 | 5.7, 5.4 | 101, 97 | 3.21, 3.23 | 110, 112 |
| The same, with `hosts.protocol.io_uring=false` | 7.0, 6.6 | 4.9, 4.8 | 51, 46 | 3.29, 3.11 | 122, 117 |

Without it there were half as many stalls, but the old commit's two runs differ by more than that. No row shows the long pauses, so these runs neither clear it nor blame it.

Longer runs at `3a21ace` then varied io_uring and `6323980`, since which the lab checks records on the core that takes the disk's interrupts. The first two rows alternated on one idle machine, and the last two on another, all with seed 7301.
*Stolen* is the seconds for which the machine's cores waited for real ones.

| io_uring | The disk's core | Length | Pause p95, ms | Control p95, ms | Stolen | µs per input |
|---|---|---|---|---|---|---|
| On | Checks | 300 s | 15.0, 13.9, 12.3 | 9.0, 7.8, 7.6 | 23, 2, 1 | 113, 107, 106 |
| Off | Spins | 300 s | 22.2, 7.2, 8.1 | 6.7, 5.4, 5.6 | 2, 2, 2 | 116, 116, 116 |
| Off | Checks | 200 s | 16.4, 8.5, 7.7 | 14.1, 10.0, 4.7 | 393, 17, 1 | 125, 119, 115 |
| On | Spins | 200 s | 12.8, 7.4, 10.5 | 6.3, 5.6, 6.7 | 1, 1, 16 | 106, 104, 111 |

With io_uring one run in six kept the limit, and without it four. Of the two others, one had much time stolen, and one a stall of 53 ms that the control shows too. Twelve runs do not prove the cause,
but they agree with the stalls above, so **io_uring is now off by default**. The lab stays as it is. None of these runs had the 60 handovers that the farm's verdict needs.

Later, [staggering the changes of crew](../staggering-crews.md) took `full-station.toml` from 21.6 to 11.1 ms at p95, in one run each. It did nothing for the plane pass.

## Cost
Hosts take about 9% more processor time for each input.

## Tests
`audit/cases/run pause_is_too_long`.

- `far_handovers_by_default` is expected to fail. At `171906a` four far handovers paused for 84 ms at p95.
- `near_handovers` runs the demo's scenario. It decides nothing, since only a quiet machine can keep the limit, and it has not been run on one. No
  test runs the farm.

## Attacks
With the log written by a thread, a tester shut real file systems down ten times without flushing them, on the source alone or on every host, and all 13,143 inputs were served once and in order. An audit with hung disks and power cuts found nothing wrong, and the cases of full disks and of 18 power cuts passed.
