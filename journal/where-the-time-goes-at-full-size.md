# Where the time goes at full size

**At `58693543` the 600 sessions were all served, and safely, but with 665 refusals and a pause of 1,151 ms at p95. Threads mostly woke, sent and waited.**
Running and replaying the app took about 120 of hosts' 328 cores, and the lab took 262 more. These tables were committed before the work on speed that they guided.

## Method

The question was whether the 600 are still all served now that there are stations, and where their time goes. One machine carries 48 sessions at most, so it cannot say.

Each column is one run, on virtual machines of 8 cores and 32 GiB whose speeds differ, and whose traffic takes their own cores. Each run had a drained plane, a real power cut of one machine, and a partition of another.

    statite run scenarios/fleet.toml --seed 7103 --duration 390s --machines LIST --machine N --secret-file secret \
        --set fleet.ground_machines=42 --set fleet.bare_path_lead=20s --set lab.setup=20s --set lab.release_mib_s=8 \
        --set 'faults[0].at=90s' --set 'faults[0].for=90s' --set expect.handovers=1000 \
        --set 'fleet.outages=[{what="power cut",machine=120},{what="partition",machine=62}]' \
        --set lab.log_dir=LOG_DIR --set lab.base_dir=BASE_DIR

`fleet-150.toml` had seed 7102, 330 s, 11 ground machines, the drain from 60 s, and outages of machines 20 and 32. With starting the machines, the runs took 348 and 56 core-hours.
The reports, and each move's cause in `moves.csv`, are in [fleet-with-stations](../docs/results/fleet-with-stations) and [fleet-150-with-stations](../docs/results/fleet-150-with-stations).
Shares of time come from sampling `/proc` on every machine, and leave out the load's first 30 s. Sending is not told apart from the kernel's other work. Times are in ms unless stated.

| | 150 sessions, 54 machines | 600 sessions, 216 machines | Limit, and how it is counted |
|---|---|---|---|
| Inputs served | All 223,903,087 | All 1,064,693,082 | |
| Promises 1 to 7 | Kept | Kept | |
| Refusals; sessions | 2; 1 | **665; 55** | 0 |
| Moves: by plan or drain, too slow, unheard | 339, 27, 6 | 1,741, **191, 663** | Only the first kind |
| Input: p50, p99, last | 24.7, 123, 3,052 | 34.7, **6,574, 57,770** | 10.6 of light time, at the median |
| Pause: p50, 90%, p95, last | 28, 141, **244**, 458 | 34, 361, **1,151**, 11,073 | 2.9, the median hop |
| Pause p95 of moves by plan alone | 130 | 177 | |
| Control p95; bare path p95, idle and under load | 92; 28, 18 | 155; 21, 95 | |
| From seeding to hot, s: 50%, 90%, last | 5.3, 9.4, 30 | 6.1, 14, 103 | 0.7, to send and read 190 MiB. Transfers are paced to their deadlines |
| Of that, catching up, s: 50%, p95, last | 0.26, 0.70, 3.3 | 0.30, 1.2, 33 | |
| Gap in outputs at a fence: 50%, 90%, last | 9.0, 25, 217 | 15, 304, 2,770 | 2.9 |
| Resuming after a fault, s: 50%, last | 0.15, 0.22 | 0.15, 0.49 | |
| Hosts, µs an input; the lab, with its stations | 125; 108 | 127; 100 | About 42, with the app on three copies |
| Hosts' machines, %: in programs, in the kernel, idle, on disk, stolen | 20, 26, 41, 7, 6 | 21, 27, 42, 5, 6 | |
| Ground machines, the same | 26, 43, 18, 10, 4 | 26, 37, 27, 5, 5 | |
| Hosts' cores, running and waiting for one: live; replay; run | 37, 13; 19, 9; 9, 8 | 140, 54; 79, 44; 40, 37 | |
| Stations' cores, the same | 15, 32 | 34, 42 | |
| The relay's live threads, the same | 33, 19 | 118, 80 | |
| Disks, % busy at the median: ground, hosts | 96, 68 | 76, 55 | |
| The relay's lateness at p99 | 20 | 60 | 3 |
| Why the last were last | Stalls of the machines that held the fullest processes | Two starved ground machines, whose sessions then moved again and again; one full live thread | |

Both runs fail the lab's own check, since its relay fell behind. Ten of the 216 machines also fell silent unarranged, and one lost 76% of a second to the hypervisor.
Hosts logged 146,603 slow syncs and 54,391 slow rounds, and one session moved 35 times for being unheard.

## One quiet machine of 32 cores

One run each, with seeds 7201 to 7204 and at most 9 s stolen. Every input was served.

| Scenario | Pause p50, p95 | Control p95 | Latency p50, p99, worst | Refusals | |
|---|---|---|---|---|---|
| `farm`, 300 s | 4.6, 7.3 | 16.3 | 17.0, 24.2, **1,528** | 0 | The median is 4.2 above the floor |
| `full-station` | 8.7, **25.5** | 13.8 | 18.9, 25.7, 75 | 0 | Each of the 65 sessions moves once |
| `uneven`, 150 s | 309, **664** | 1,068 | 282, **76,481**, 76,874 | **172, of all 48** | 209 moves for slowness, and 16 late successors. It used 27 cores on average |
| `starved-pass` | 535, 3,940 | 457 | 15,786, 70,386, 112,984 | 1,636, of all 200 | It passes, since it judges little but safety. It has 240 elections |

On another such machine the 200 handovers of a plane pass paused for 52 at p95, beside a control of 49.

## What the tables say to do

| They show | So |
|---|---|
| The machines began most failures, and repeated moves enlarged them | [One judge of moves](one-judge-of-moves.md) |
| With 150 sessions the control was 92, where it had been 35 before stations, over the same bare path. A station woke 3,000 times a second for a few sessions, and waited for a core as long as it ran | Fewer threads, wake-ups and syncs at a station |
| One site's 65 sessions paused for 25 when they moved together, where the farm's paused for 7 | Spread the fences |
| Live threads took 140 cores, and one was full where the busiest site was refused | Cheaper rounds |
| One input of the quiet farm waited 1.5 s, and disks were 55 to 96% busy | Trace the stalls, and ask less of the disk |
| The relay took 118 cores, waited for 80 more, and was 60 late at p99 | A shorter way through the lab, counted apart from the runtime's gains |
