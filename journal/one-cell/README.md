# One cell on a machine of 8 cores

This is what one machine would run if the 600 sessions had [one cell for each machine](../../docs/fleet.md). **No machine paused for under 10 ms at p95, so the 600 have not been run in that layout.**

Five virtual machines, each with 8 cores, 32 GiB and one disk, ran `21bd1398` for six minutes:

    statite run scenarios/one-cell.toml --duration 6m --seed SEED --set sky.speedup=1 --set 'sessions[0].count=N' \
        --set fleet.layout=cell-per-machine --set fleet.bare_path_lead=30s --set lab.release_mib_s=8

Every input was served, with no refusal and no late successor. Times are in ms. With so few handovers, a pause's p95 is its worst. *Stolen* is the share of the cores' time that the hypervisor withheld.

| Report | Sessions | Stolen | Handovers | Pause p50, p95 | Control p95 | Bare path p95: before, during | Median above the floor | µs per input |
|---|---|---|---|---|---|---|---|---|
| [97200](seed-97200.json) | 4 | 1% | 10 | 7.5, **19.5** | 14.5 | 3.7, 8.2 | **3.4** | 172 |
| [97201](seed-97201.json) | 4 | 2% | 9 | 9.5, **15.9** | 22.3 | 6.0, 13.0 | **5.2** | 188 |
| [97202](seed-97202.json) | 4 | 7% | 11 | 16.2, **39.3** | 65.1 | 54.6, 23.7 | **6.8** | 189 |
| [97203](seed-97203.json) | 2 | 7% | 5 | 6.9, **13.3** | 31.8 | 2.3, 18.3 | **3.3** | 217 |
| [97204](seed-97204.json) | 2 | 14% | 4 | 4.0, **16.1** | 75.8 | 39.8, 43.0 | 2.6 | 185 |

The bare path has none of Statite's code, and under load was itself over 10 ms on four of the five. [The journal](../the-600-with-stations.md) has the causes, and runs of 6 and 8 sessions.
