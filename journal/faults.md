# Every kind of fault, at full size

[`scenarios/faults.toml`](../scenarios/faults.toml) injects 46 faults in 14 minutes, in an order drawn from the seed. No run has given a wrong answer or lost an acknowledged input, and every
session has resumed or been refused within 2 s. **At full size one seed has passed, of the three that must.**

| Commit | Sessions, cores | Seed | Verdict | Slowest to resume, s | Pause p95, control p95, ms | What failed |
|---|---|---|---|---|---|---|
| `245cd0b` | 4, 8 | 11 | Failed | 1.81 | 10.6, 9.7 | Pause |
| `245cd0b` | 4, 8 | 12 | Failed | 1.81 | 15.0, 14.9 | Pause |
| `245cd0b` | 4, 8 | 13 | Passed | 1.81 | 7.4, 7.1 | |
| `245cd0b` | 4, 8 | 14 | Passed | 1.81 | 8.5, 7.4 | |
| `57f5b54` | 16, 32 | 1 | Failed | 1.81 | 9.3, 10.7 | Nine sessions took 11 to 12 s to reopen after every host lost power; the backlog then broke p99.9, and two successors were late |
| `57f5b54` | 16, 32 | 2 | Failed | 1.80 | 15.3, 12.8 | Two of a crew were killed, and the copies were still being rebuilt when the next two faults came: 15 refusals that a single fault does not excuse. Also pause, p99.9 and one late successor |

A third seed was stopped in its first minute, since these two had settled the matter.

## Reopening is slow

In seed 1, crews were refounded within a second of the hosts' return. But the first copies were hot 7 s later, and the last after 20. All 48 members load a base and read back their logs at the same moment, here from one disk,
and a log that is shared by a host's sessions is read whole by each of them. Only 16 of those copies are needed to serve.

[Reopening is now about twice as quick](recovery.md), and far quicker if one member survives. The scenario still fails:

| Commit | Sessions, cores | Seed | Verdict | Slowest to resume, s | Pause p95, control p95, ms | What failed |
|---|---|---|---|---|---|---|
| about `f2791db` | 4, 8 | 21 | Passed | 1.81 | 6.1, 5.7 | |
| `b7c1cb2` | 16, 32 | 1 | Failed | 1.81 | 11.4, 13.1 | Pause, p99.9, and eight breaches of promise 11, all after every host had lost power |
| `1b5a53f` | 16, 32 | 2 | Failed | 1.80 | 17.7, 15.4 | Pause, median, ten breaches of promise 11, and two late successors |

Both full-size runs had the [division of cores](tail-latency.md#5-cores-that-stop) that was later removed. During the first, a probe read 4 KiB from the disk every 5 ms.

With bases that can wait held back while a crew lacks its standby, seed 1 at `18ad9f3` had four breaches where it had eight. All four were sessions whose successor was killed at a fence, 12 s after every host had lost power.
Pause p95 was 12.8 ms beside a control of 13.0, and p99.9 was 1.4 s above the floor. Seeds 2 and 3 were not run.

At `bcaf44b`, seed 1 had three breaches, 21 s after every host had lost power and 5 s after a member was killed. In the one that I traced, the successor's base took 14 s where it had 6, and the source set first. Pause p95 was 13.4 ms beside a control of 12.7, and p99.9 was 0.56 s above the floor.
Seeds 2 and 3 were not run.

At `d226bc2`, seed 1 had **no breach of promise 11**, after [learners were made to wait](recovery.md#learners-were-jumping-the-queue); one run does not show that they are gone. It still fails: pause p95 was 15.3 ms beside a control of 13.4, and p99.9 was 0.36 s above the floor.
Seeds 2 and 3 were not run.

At `c98467f`, with [scrap reused](a-scrapyard.md) and [loads reordered](recovery.md#one-copy-of-every-session-first), seed 1 **met the pause** for the first time since `57f5b54`: 9.7 ms, beside a control of 9.3. It still fails, in three ways.

- **One breach of promise 11.** A host that was being seeded was killed for 1 s, and then passed over for 3 more though it was back. Its new base had had 4.5 s, in a convoy of ten, when the source was killed. Syncing each piece may have slowed that convoy.
  A host is [now taken back as soon as it answers](repair.md).
- **p99.9 was 81 ms** above the floor. After the blackout the last of ten sessions on one host reopened at 5.1 s, later than the 4.2 of the run before, though half were back in 2.9. The disk also stopped for 60 to 80 ms in each of three seconds near the end.
- **One successor was hot 2.6 s before its source set**, and not 4. It belonged to that last session.

**Seed 2 passed**, the first to at full size: pause p95 7.3 ms, p99.9 8.3 ms above the floor, and every session resumed or refused within 1.81 s. Seed 3 was not run. Seed 41, at `4825e22` with timing patches, met all 46 faults in 600 s and failed only on the pause, at 11.8 ms. That led to syncing each piece.
