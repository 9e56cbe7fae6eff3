# Jobs: heavy work outside turns

This was built for `b38d524f`, which [was never released](unreleased/README.md), and its numbers are from there. [The last section](#bringing-it-back) says what changed when it was brought back.

## The problem

An app that decoded 720p video in its turns paused for 76 to 91 ms at a handover, and for 190 to 318 ms with a network as well. Telemetry waited behind each frame, and three hosts decoded it.
The targets were that results stop for at most 200 ms longer than usual at a handover, and that all hosts together spend at most 1.3 times what one needs. The manual says what was built.

## Decisions

These were settled by reasoning, and the alternatives were not built.

| Question | Chosen | Why not otherwise |
|---|---|---|
| When does a job start? | Once its turn is committed | Starting at once would save one commit, a few milliseconds of a 21 ms job. But a number could then mean other arguments after an election or an undone turn, and every worker's state and every result that is passed on would need a history to check |
| Where are the arguments? | In the ledger, made again by replay | A frame is in the log already, as an input |
| How does a decoder's state move? | The successor runs the chain again | Sending the worker's memory needs cuts and transfers for a second kind of state, and a model's weights would cross the links at each move. It would be better for chains that are longer than a stay, which now cost up to twice the work |
| How is a chain known? | The app says which jobs continue another | "The last N jobs" would start in the middle of a group of pictures, or waste most of N |
| What about a job that is running at the fence? | The old source finishes it, and passes the result on | Running it again can delay its result by its whole length, and a job that is longer than a stay would never end |
| And at an upgrade? | It is cancelled, and the new version is told | The new version could misread the arguments or the result. A result can be queued behind the upgrade, so the membrane replaces it as well |
| Who is right if two hosts run a job? | Whichever result reaches the source first | Nothing else would let workers be nondeterministic |
| How large is a result? | 64 KiB | A picture of 1.4 MB in the log would hold up each commit behind it by 11 ms at 1 Gbit/s. Passing one between workers without the log is the obvious next step |

## Which chain to warm up with

A chain costs the same whenever it is run. So the only waste is a chain that ends before the fence, and the source predicts that from the length of the chain before.
The least possible cost is the part of the last chain before the fence: on average half a chain for each handover.

The app of `audit/cases/files/jobs.c` had 30 jobs a second of 21 ms, with a key frame every 57, and two a second of 400 ms on another worker. Each run was 100 s on a debug build, with hosts as processes on one machine, and was made once.
The usual gap between two frames' results was at most 39 to 45 ms.

| Moves | Longest gap at each move, ms | Warming up, s | Half a chain for each move, s | All hosts over one |
|---|---|---|---|---|
| 8 by the sky | 41 to 65 | 5.9 | 4.8 | 1.04 |
| 25 by the sky | 39 to 67 | 17.1 | 15.0 | 1.13 |
| 15 by an operator, warming up after the fence | 57 to 1,183 | 9.0 | 9.0 | 1.07 |
| The same, and the source serves on until the successor is warm | 51 to 67 | 8.9 | 9.0 | 1.07 |

The third row is what warming up ahead gains by itself. Without the second worker, the last column would be 1.27 at a move every 4 s. No job lost its state.
Passing results on kept the 400 ms jobs at gaps of 500 to 505 ms through every move, and at most 15 of 3,200 jobs were run twice for their results.

The first version let nothing about jobs affect when a fence is sent. An operator's move comes without notice, hence the third row. It now uses the 1.5 s for which a source already
waits for its successor to get in step. Clients are served meanwhile, it never waits for the source's own job, and moves by the sky or for a fault do not wait at all.

## Priority

Three hosts ran four endless jobs beside a session of 250 inputs a second. The figure is the time for which the hosts' live, log and turn threads waited for a core, in µs for each input, over eight alternating rounds.

| The jobs' threads | Hosts on 2 cores | Hosts on 6 cores |
|---|---|---|
| On another core | 566 to 1,131 | 8 to 39 |
| `SCHED_IDLE`, 3 ms slices (chosen) | 629 to 1,378 | 133 to 288 |
| `SCHED_IDLE`, 0.1 ms slices | 1,127 to 3,127 | 129 to 407 |
| Nice 19 | Not kept | 1,103 and more |

The first version had the short slices, by inheritance from the main thread. The guess that `SCHED_IDLE` costs others nothing was wrong: it is about 0.2 ms an input over three hosts, with cores to spare.
The client's own latencies were too noisy to rank these, and in one run even favoured nice 19. At ordinary priority on 2 cores, its median rose from 3.4 ms to between 7.2 and 11.6.

A thread that can wait for seconds must hold no lock that the live thread needs. So a second thread does a worker's logging, reporting, loading and freeing, and memory is reserved with atomics.
Growing a worker's memory still takes the kernel's lock on the address space from the idle thread. Nothing was seen of that, and it was not looked for.

## Checks

3,000 simulated seeds with jobs kept every promise. Of 1,000 harsh ones, two missed the 2 s for resuming, and none broke a promise of safety. In 5000010358, three clients had 9 s of backlog on a slow host,
and had equal shares of its turns, with a quarter going to results. 5000010329 had a burst of output and a congested client, and was not traced further. The oracle catches `planted/job-answered-twice.patch` in 2 of its 150 seeds.

## Noticed and left alone

- A session without jobs pays one test of an empty vector in each poll. That was not measured.
- The standby does not warm up, since that would double the cost. After a loss, results wait for the workers' start and for up to a chain.
- Placement counts only the jobs of sources. Two sessions can choose one successor that has room for the jobs of only one.
- The lab's slow hosts run jobs at full speed, and dry runs have no jobs.
- The driver's `Job` and `JobReport` are a copy's orders, and are older than this use of the word. They should be renamed.

## Bringing it back

**Starved jobs.** In a trial, an app shed half its frames while every status was green. The load was measured as the processor time that jobs got. An app drops frames when results are late, so the less its jobs got, the less they seemed to need.

| Option | |
|---|---|
| Count unanswered jobs | An app that sheds keeps that number small |
| The worker's own `is_starved` | It is sent only during a job of over 250 ms, and a frame takes 21 |
| **The time that an order took, less its processor time** | Chosen. It needs nothing new from the host. 2 ms of each order are allowed for the threads between, or short jobs would always seem starved, and an order that may start the worker is left out |

A worker that waits for a quarter of the time is starved, and counts as needing all the time for which it had a job. That is an upper bound of at most one core. The quarter, and the 5 s before the source leaves, were not tuned.
It leaves only for a hot member that has reported enough *idle* cores. A host's own budget would not do: hosts that share a full machine would pass the session round and pay for a warm-up each time, which is [T21](bugs/t21-limping-source-keeps-the-session.md)'s lesson.

**A result from another history.** Reading showed that a member which a recovery had left behind could pass on the result of a job whose number had since been given to other arguments. Messages about jobs now name their sender's last recovery, and a member's results end with one. No seed had met this.

**Restores.** The simulator had none. One seed in four now begins from a save with unanswered jobs, which is made on a single copy. A running session is still never saved there.

**A wrong guess.** The first patch appended the jobs to a base after a field that was left out when false. It compiled and passed every story. The first sweep with jobs failed at once with "job 1 has a second result": the base had decoded without an error, and without its jobs.
