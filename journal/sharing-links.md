# Sessions share links by telling each other what they will send

Each source publishes what it has booked on each link, and on a busy link all sources start their bases in one agreed order. A session's state and its log each cross a thin link once.

## The problem

[Dry runs](dry-runs.md#where-the-design-stands) showed refusals in 88% of drawn scenarios whose links were needed for only 50 to 70% of the time, and above a load of 1 almost nothing was saved.
Each source planned as if it were alone. Thin links carried two or three bases and logs of one session, all bases shared a link equally and so all were a little late, and a session
could cross while its majority stayed behind.

## Options

| Option | Result |
|---|---|
| [Convoys](plane-pass.md#convoys): each source and successor plan their own sessions together | The design before this one. It cannot see another source's sessions on the same link |
| A scheduler on the host at each link | Not built. A base over three links would need three grants, and a lost scheduler would need recovery |
| **Bookings, and an order that all compute alike** | Below. A lost or stale booking costs only time |

Shares of drawn scenarios in which overload was contained: no refusal up to a load of 1, and above it at least 0.7/L of the state never refused.
[Trials of hosts' speeds](processor-time.md) came in between the first two columns, and account for part of the gain at the lowest loads.

| Load | Convoys, `a1254b2`, 320 seeds | Bookings, `e972e52`, 160 seeds | With the corrections below, `6e22a01`, 240 seeds |
|---|---|---|---|
| Up to 0.3 | 90% | 100% | 100% |
| 0.3 to 0.5 | 70% | 100% | 100% |
| 0.5 to 0.7 | 12% | 100% | 100% |
| 0.7 to 1 | 5% | 90% | 94% |
| 1 to 1.5 | 7% | 82% | 89% |
| Over 1.5 | 2% | 79% | 92% |

In the plan for `fleet.toml`, logs took up to 74% of one link with convoys and take up to about 50% now. In the pass of `overload.toml`, at a load of 1.5, the state never refused went from 25% to 78%.

The order among bases that fit is the largest first. That leaves least of the link unused, and while they cross, the fewest logs are on it. Among those that are late it is the smallest first, since they are served again soonest.

## What failed

**A whole plane asks at once.** When a plane comes within reach, every source finds the link empty and starts. That kept 13% of the state in `overload.toml`, worse than convoys. A base now waits one second on a busy link, so that it has heard of the others.

**Sending every prompt voter's log directly** overloaded the one link between a source and its successor while the links beside it were idle. Such a log may now take a parallel link, at the price of two more hops. If a host on that detour dies and neither voter has a direct path, commits stop for up to 170 ms.

**Bases starved on wide links.** The drawn scenarios have one thin link for each route, and showed none of this. It appeared once `statite plan` followed the fleet's drain, which makes hundreds of sessions want a new member at once: 6 successors were late
with seed 1, and one had waited 24 s for a base that needs 0.6 s of its link. There were four causes.

| Cause | Now |
|---|---|
| An urgent base waited for bases that had started but were trickling towards deadlines 100 s away | Those count only if they are due sooner. Those that others wait for speed up to the most urgent waiter's need |
| An overdue base is due "now", and others' bookings are older than one's own. So each was behind all the rest, and the link was idle | Overdue bases go in the order in which they joined the queue |
| A successor waited to be seeded from a nearer newcomer that was due a minute later | It waits only for one that is due as soon |
| All waiting sessions saw the other donor's link as empty, and changed together | A session counts only those with a lower number, and bases that have started |

After the first alone, three seeds of four still had 4 to 10 late successors. After the second and third, none of eight had any.

**A busy machine looked like a queue.** `plane-pass.toml` has no refusal in a dry run, and had 183 and then 104 on 32 real cores, 30 of them busy. Its thin links were about a quarter full. The throttle backs off when the quickest of
three probes is 3 ms late, and on that machine inputs were 7 ms late at the median. With such delays in a model of one link, a sender used 4% of it. One whose deadline is slipping now discounts the usual spread of its probes, and uses 79%.
An ordinary donor does so only below 15% of the link, since in [the fleet](fleet-600.md) the donors of many cells together overflowed a queue. Discounting twice the spread filled the link's queue, and 0.7 times left half of the link unused at 15 ms. [The results](past-runs.md) have the runs since.

**The dry run was wrong once.** It sent a transfer's dropped pieces again all at once, which a paced sender does not, and the bursts could keep a log off a link for a minute. Before that was corrected,
two scenarios of the 65 at 0.5 to 0.7 had refusals.

## What is still missed

**On real processes `plane-pass.toml` is worse than it was with convoys:** [183 and 321 refusals](past-runs.md#the-latest-code), against none at `8663c82` on the machine that gave 321. Every such run fills about 30 of 32 cores. One of its four sites alone has no refusal, nor has its dry run.
So this design is shown better only in virtual time and at the fleet's link widths. A striped piece passes through up to four processes where it passed through two, which costs processor time that a dry run does not count. That is the first thing to measure. I should have run this pair before building on the dry runs' results.

    statite dry-run --draw 0 --count 240

None of the 125 scenarios with a load up to 0.7 has a refusal. Of the 83 above 1, eight save less than 0.7/L of the state: seeds 30, 45, 69, 77, 126, 158, 165 and 189. A small change moves seeds in and out of that list: two earlier commits had eight and nine, with six in common. Seeds 100 and 180 have refusals at 0.90 and 0.77. Of 13,476 bases, 91 went to a host that was too slow.

In those that I read, the links are 10 to 20 Mbit/s, so that one session's log takes most of one. The load assumes that a log can be split over links, and it cannot. When two meet on a link, their followers are passed over
as silent and are seeded again, which wastes what had crossed. In 69 and 189, sessions that never get a turn are refused when the old plane sets. Splitting a log over links, or holding a learner's log back until its base has arrived, would be the next design.

## Wrong guesses

- I expected the order of bases to matter most. The logs mattered as much: a full-size session's is 7 Mbit/s, and every learner on the far side had its own.
- I took 890 late successors in the first plan with bookings for a fault of the queue. The plan's own model let a deadline recede at every step, which no donor does.
- I thought that turns would do no harm on links with room to spare, since they apply only to busy ones. But a link is busy for any base that is overdue, and after a fault many are.
- When the plan's donors were made to aim at 70% of the time left, as real ones do, advice wavered under a fast sky, and a host was dropped and seeded again. I left the plan's donors as they were, so it may count fewer bases than a run.
