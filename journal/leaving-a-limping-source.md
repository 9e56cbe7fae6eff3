# Leaving a source that limps

A source hands over when its inputs keep waiting for something that they would not wait for on a follower. The rule is `protocol/src/source/service.rs`.
[A later entry](the-slowest-failovers.md) changes how turns and stalls are counted.

## The problem

[T21's fix](bugs/t21-limping-source-keeps-the-session.md) saw only stalls of over 75 ms. A source whose links lagged by 40 ms kept its session for as long as that lasted, and a throttled one kept inputs waiting for 1.8 s.
[An earlier design](unreleased/limping-hosts.md) saw all of these, but moved sessions between hosts that were only busy. It also judged and replaced followers, which cost 45% more bases and gained nothing.

## The rule

At each tick the source compares three waits with what each voter in range would have.

| Wait | The source's | A follower's |
|---|---|---|
| For the process to run | The stall that has just ended, and at most 200 ms | Its longest stall in the last 1 to 2 s |
| For the turns ahead | The queue, times the *processor time* of a turn: the least in 150 ms | The same queue, times its longest recent time *by the clock* |
| For the quickest voter, beyond the light time | The latest round trips | The longest recent round trip to the other follower, which it times only while the source's links are late |

What is beyond twice the other side's figure counts, for or against. The sum, less 20 ms a tick, is carried on, and at 240 ms the source goes. Each column is chosen to favour staying.
It replaces `member/stalls.rs`. The rules for a stalled disk and for a saturated source stay: a slow disk delays no commit, and saturation needs no faster host to be seen.

Three smaller rules go with it.

- If the successor limps within 3 s too, the trouble is the session's own, such as a link that it fills. It then stays for a minute. So it moves once, and not for ever.
- No planned handover goes to a host that limps, or that left for that reason in the last 10 s, until the source has 1.5 s left.
- The only possible standby is given 15 s before it is passed over as too slow.

## What was tried

Twelve sessions on four hosts that stay in range, in dry runs of 60 s (`dryrun/tests/limping.rs`). The figures are handovers. A host has 7 to 11 copies.

| How the source's turns are timed | 3 cores, speed 1 or 0.8; 4 cores, 0.6 | 3 cores, 0.6 | 3 cores, 0.4 | One host at 0.1: longest wait |
|---|---|---|---|---|
| Before | 0 | 0 | 0 | 1.84 s |
| By the clock | 0 | 6 | 0 | 0.22 s |
| By the clock, and a follower's waits for a core count threefold | 0 | 2 | 1 | 0.22 s |
| **Processor time** | 0 | 0 | 2 | 0.24 s |

The last row is from a later build, with other changes in it. Its two moves at 0.4 came after those sources had found themselves saturated, which is the older rule.

**My wrong guess** was that a factor of two would hide the differences between busy hosts. A host with 11 copies on 3 cores is over twice as slow as one with 8, so six sessions moved within 40 ms.
That helped nobody, because a move frees no core: the copy stays, and replays. Weighting the follower's waits still moved some, and gave a session a fourth handover in `dryrun/tests/overload.rs`.
On real hosts that shared four cores with builds, it also seems to have kept a throttled source from leaving for 5.8 s. So a wait for a core is now no reason to leave at all. [Pausing copies](processor-time.md) deals with that.

Other failures:

- **A source sees longer turns first.** While both means rose, the source's led by up to four times. It now takes its least in 150 ms, which a throttled source pays for with that much delay.
- **A new copy reported a turn time of zero,** and looked infinitely fast. It now reports none.
- **A long queue multiplied small differences,** so a follower that was 5% slower outweighed any stall of the source. The factor of two now holds both ways.
- **A standby that stuttered was passed over for 20 s.** The next fault hit the source 12 s later, nobody in range could take over, and the client was refused. The earlier design had met this too, and I had left its remedy out.

## On real hosts

`limping.toml` with 3 of its 20 sessions and no `busy` one, once each, on four cores of a machine that was also compiling. Only 12 and 11 of its 16 faults fired. The released build cannot run this scenario.

| Build | Refusals | Latency p50, p99, worst, ms |
|---|---|---|
| The third row above, without the rule for the only standby | 1 | 22, 228, 2,238 |
| The final rules | 0 | 25, 105, 775 |

The target is 100 ms at p99 and 500 at worst, so **it is missed in this run, and the whole scenario has not been run on a quiet machine.** Latency was up to 175 ms here with no fault.
In the second run, all three sessions left a lag of 40 ms with pauses of about 170 ms, and a stutter of 50 ms in 60 with 110 to 190. The throttled source stayed, and an input waited 540 ms.

## Left alone

- A sudden lag of 150 ms is dealt with by [an election](fitting-timeouts.md), in about 0.1 s. This rule needs two round trips and a hop, so it would take over 0.6 s.
- A host that only just keeps up can hand a backlog back to its faster predecessor, which must soon hand over again. That was seen in `slow-successor.toml` on a starved machine, with waits of seconds. It adds two moves.
- A fence waits for the running batches, which on a throttled host with long turns is up to two turns.
- Each session judges by itself. Sharing a finding would move a host's light sessions sooner, and all of them at once.
- A host whose cores are taken by other work, while its live thread runs, is left only by the rule for saturation, after about 2 s.
- Lost packets alone move nothing. Lag across thin links is taken for a queue, and a slow link to the ground alone is left to clients' complaints.
