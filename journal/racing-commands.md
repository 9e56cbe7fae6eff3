# Racing the commands that move a state

`create`, `restore`, `resume` and `close` decide owners, names and closes amid calls and sleeps, so the simulator does not run them. Their bugs had all been found by reading.

| Option | |
|---|---|
| Take their I/O out, and simulate them | A seed would repeat exactly. It means rewriting most of `admin`, whose rules were still changing |
| **Draw the schedule from a seed, and run the real commands** | Chosen. It tests what operators run, with what they are told. But a seed takes about 35 s, and its races may fall differently each time |

`audit/cases/tools/commands_race_for_one_state.py` plays six rounds on five hosts. In each, up to four of `save`, `close`, `restore` and `resume` run at once. Half are paused or killed, and unfinished ones are repeated.
Meanwhile up to three hosts are killed or frozen, and one station is restarted, emptied, put back or replaced. After each round:

- At most one copy acknowledges inputs.
- A new owner has the last note that the former one acknowledged, or a command has warned that it may not.
- No session serves after a close that exited with 0, and none ends its client without a close that was not refused.

At the end, plain commands must get the state running again.

## Runs
Seeds 1 to 200 ran on crowded cores, just after `0362d81b`, with about 2,900 commands, 740 harmed station disks and 430 changes of owner. No two copies served, and no close was undone.

| Seed | What failed |
|---|---|
| 45 | A restore was killed before it had said what its copy lacks: [O1452](bugs/o1452-restore-dies-before-its-report.md) |
| 168 | The check did not know `resume`'s warning, and now does. That transcript also showed [O1453](bugs/o1453-closed-session-is-called-open.md) |

## What it leaves out
It has no effects, no racing `create`, one site, and no flag that accepts a loss. It looks for two serving copies only between rounds, and does not compare a warning's numbers with the true loss.
