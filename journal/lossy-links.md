# Lossy links

[`scenarios/lossy.toml`](../scenarios/lossy.toml) is `crowded.toml` with 1% loss and 3 ms of jitter to the ground, and 0.1% loss between hosts.
Every input must be served, seeding must keep its deadlines, and pause p95 must be within 10 ms of the control's.

Machines were virtual, with 8 AMD EPYC cores and nothing else on them. Sixteen sessions do not fit one, so the scenario ran with five
(`--set sessions[0].count=3 --set sessions[1].count=2`, for longer), and whole over several (`--machines … --set fleet.ground_machines=2`).
Every row is one run, and in each every input was served and nobody was refused. The rows with 39 handovers had `expect.handovers=30`.

| Commit | Sessions, machines | Handovers | Pause p95, ms | Control p95, ms | Above the floor p50, p99.9, ms | Late seedings | Verdict |
|---|---|---|---|---|---|---|---|
| before `748aaab` | 5, 1 | 39 | 33.0 | 30.4 | 6.0, 30.9 | 0 | Passed |
| `0dd6c9d` | 5, 1 | 39 | 29.8 | 31.2 | 6.0, 29.5 | 0 | Passed |
| `a822f8a` | 16, 6 | 129 | 40.4 | 32.7 | 5.9, 393 | 18 | **Failed** |

A handover is lost in the noise: the worst input of almost any second is one that had to be sent again.

**Several machines add loss of their own.** In the run on six, the real network lost 0.7% of the emulator's datagrams, which hold up to 40
packets each, and made it 174 ms late at the 99.9th percentile. The sockets' own drop counters stayed near zero on the machine that I checked.
It happens when bases flow at about 2 Gbit/s, and on links with no emulated loss too. So that run was harsher than the scenario, by an amount
that I cannot subtract.

**The remedy absent.** What keeps seeding alive under loss is that the transport does not take loss for congestion. There is no switch for
that in a host, so the comparison is the transport's own, in [its journal](transport.md): Cubic carried 0.019 Gbit/s at 1% loss, against
2.15. This scenario was not run with Cubic.

## The whole scenario

With [spare copies](spare-copies.md), all sixteen sessions pass on one machine with 32 cores: at `ff997a7` pause p95 was 16.4 ms beside a control of 18.3, and at `37d6c91` 30.5 beside 23.7.
