# 600 sessions on 216 machines

[`scenarios/fleet.toml`](../scenarios/fleet.toml) ran once, for its whole 15 minutes, at `ff89907` with seed 1. **It served every input and kept every safety promise. It failed promises 8, 9, 11 and 13.**
[report.html](../docs/results/fleet/report.html) shows it by site and by cell, with the worst handovers first. [report.json](../docs/results/fleet/report.json) and [handovers.csv](../docs/results/fleet/handovers.csv) have the figures, and [the journal](fleet-600.md) the causes.

| Target | Result | |
|---|---|---|
| Every input is served | All 2,456,992,881 | Met |
| No safety promise is broken | 1 to 7 were kept, and the record is complete | Met |
| 10: every session resumes within 2 s | The power cut hit 21 sessions and the partition 7. The slowest took 0.57 s | Met |
| 11: no refusal without a fault | 4 sessions were refused, for 0.3 to 2.3 s | **Missed** |
| 12: the source is in range | Kept | Met |
| 13: a successor catches up within 4 s | 96 violations, among 7,868 catch-ups. The median took 0.41 s and the worst 56 s | **Missed** |
| The switch is at most 10 ms at p95, over 3,000 planned handovers | 35.6 ms, over 4,329 | **Missed** |
| The pause is at most 10 ms at p95 | 51.1 ms | **Missed** |
| Or else it is within 3 ms of the control | 7.6 ms above it | **Missed** |
| And the control is at most twice the bare path | 1.4 times | Met |
| An input costs no more than with 150 sessions | 108 µs against 119. One run each, on other machines and at another commit | Met |

| ms | Count | p50 | p95 | p99 | Max |
|---|---|---|---|---|---|
| Pause | 4,330 | 15.0 | 51.1 | 112 | 3,956 |
| Switch | 4,329 | 9.2 | 35.6 | 85.0 | 3,668 |
| Control | 349,938 | 13.9 | 43.4 | 87.1 | 2,150 |
| Bare path, before any host started | 116 | 11.6 | 31.0 | 62.1 | 87.8 |
| Bare path, under load | 1,783 | 12.9 | 33.6 | 71.6 | 123 |
| Latency above the floor (promise 9 allows a median of 3) | 2.46 billion | 5.7 | 24.1 | 47.3 | 5,468 |

The pause subtracts the median of the 2 s before it, so it reads low for a session that was slow already. With `early_baseline_ms` subtracted instead, its p95 is 62.0 ms and its maximum 5.0 s.

## The machines

216 virtual machines, each with 8 cores and 32 GiB. 26 ran the clients and their checkers, and 190 held the 17,600 host processes. Machines differ in speed, and their traffic goes through tunnels that use their own cores.
Their round trip was 2.4 ms, and the network lost 89,279 of 1.3 billion datagrams. Emulated packets had 1,500 bytes, carried in datagrams of up to 59,000.

**The machines did not get their cores.** The hypervisor withheld 5% of their time in the median second, 36% at p95 and 66% at worst.

Logs were on a file system of 8 GiB that drops unsynced writes at a power cut. Bases were on one that does not.

## The command

On each machine, with its own `N`:

    statite run scenarios/fleet.toml --machines LIST --machine N --secret-file secret --out out \
        --set fleet.ground_machines=26 --set lab.release_mib_s=8 --set lab.setup=20s \
        --set 'fleet.outages=[{what="power cut",machine=120},{what="partition",machine=32}]' \
        --set lab.log_dir=LOG_DIR --set lab.base_dir=BASE_DIR

Then `statite report results/* --out out/fleet`. The two machines are those that the plan expected to be fullest at those times.

| Seconds | |
|---|---|
| 180 to 300 | A plane of 50 satellites was drained |
| 419 to 452 | Machine 120 lost power. It was given the same command again, and rejoined with its 93 hosts |
| 657 to 668 | Machine 32 was cut off from all others |

The page was made again by a later commit, which corrects its figure for the busiest link. In `report.json` the two directories' names were replaced.
