# Logs go round a link that they would fill

A source sends a log by one or two other hosts over its site when logs alone are about to fill a link. That ended most refusals in dry runs of 1,800 sessions, but not all: **the target of three fresh seeds each was missed by one run.**

## The problem

`europe-1800.toml` and `europe-1800-large.toml` must have no refusal. At `4575be64`, five runs had 0 and 13 refusals in the first, and 1, 0 and 0 in the second.

All 13 said that the log was waiting for a full link. So did most of the 33 or more in a run with links for 2,400. We printed, every 2 s, each link on which logs took over 75%, and whose they were.
A link there holds about 25 logs, and a busy session's counts three times. After the drain, about eight links were asked for 100 to 130% of their capacity, for tens of seconds.

| On those links, in one run | Share of the logs' bytes |
|---|---|
| A session's first copy, to a member that is hot | 55% |
| Its first copy, to a member that has no base yet | 22% |
| Further copies of the same log | 20% |

Bases can wait, and [take spare routes](logs-before-bases.md). Logs could do neither, except between thin parallel links.
An overflow also feeds itself. A relayed log that stalls is sent directly, over the same link, and a voter that seems silent is replaced by a learner with a log of its own.

## What was tried

Each row is one run of `europe-1800.toml` with seed 53007 and links of 215 Mbit/s, which stands for 2,160 sessions. One modelled input stood for 50 ms and not 20, which about halves a run's time.
Any change sends a run on another course, so single counts of refusals say little. The last column is steadier. The switches are in the commit "Try six remedies for refusals at 1,800 sessions".

| Changes | Refusals | Invitations declined | Times that logs took over 90% of a link for 2 s |
|---|---|---|---|
| None | 25 | 765 | 132 |
| D: a draining host reports no room | 27 | 152 | 105 |
| D, B, and bases that are ahead of their deadline take no spare route | 16 | 141 | 61 |
| D, B and Y | 8 | 137 | 54 |
| D, B, Y, W and T, stopped at 160 of 200 s | 8 | | 23 |
| D, B, Y and **detours** | 0 | 116 | 11 |
| **D, B, Y, detours and T** | 0 | 118 | 0 |
| D, B, Y, detours, T and W | 0 | 119 | 5 |
| The same without Y | 6 | 129 | 13 |

- **B:** the base of a successor that sets soon after its source is due up to 30 s earlier, since it must seed another.
- **Y:** an early base slows to what its deadline needs for 0.3 s, whenever its quickest route is full.
- **W:** a base waits a second to hear of others, if logs take 30% of its link.
- **T:** a log on a link that is 30% full is told to every host in range. Hosts otherwise hear only of their own crews.

With `europe-1800-large.toml` on the same links and seed 53008, the bold row had 3 refusals, 3 without Y, and none without B. So neither was shown to help, and both were left out, as was W.
Y has a risk too: a busy machine looks like a full route, and an old base is [how successors became late](unreleased/bugs/t552-slow-base-makes-a-late-successor.md).

We kept D, detours and T.

## The design

It is in `crates/sky/src/placement/detours.rs`, and needed no new message, since hosts already forwarded logs over parallel links.

- A log leaves a link once it and the logs of sessions with a lower salt take 60%. The log that commits wait for stays until 80%, since a detour adds up to two hops to each commit.
- It takes the emptiest way that is at most two links longer. It comes back only when the straight way is a tenth under the limit.
- A booking now counts each copy of a log on a link. Before, two counted as one.

The forecast has the fleet's 600 sessions at 45% of their fullest link, so they should seldom take a detour.

## Results

These have the usual step of 20 ms, and the scenarios as they are. Only the run that is marked had a late successor.

| Code | `europe-1800.toml`: seed and refusals | `europe-1800-large.toml` |
|---|---|---|
| `4575be64` | 53000: none. 53004: 13 | 53001: one. 53005 and 53006: none |
| The bold row, with [lines after a slow base](catching-up-by-lines.md#after-a-slow-base) | 53004: none | 53001: none |
| What we kept, with those lines | 53010: none | 53011: none |
| What we kept, with lines if replay takes over 2 s | 53030 to 53035: none | The same seeds: one in 53032, with a late successor |
| The same without `link_priority` | 53030 to 53032: none | The same seeds: two in 53032 |
| What we kept | 53020 and 53021: none | 53020, 53021 and 53032: none |
| The same without `link_priority` | 53020: none | 53020: none |
| **What we kept, at `21bd1398`, on the three seeds chosen for the target** | **53050 to 53052: none** | **53050 and 53051: none. 53052: two** |

With the code that we kept, each run also has 4 to 10 copies that take over 4 s to catch up, at worst 23 s. We read two of the three runs that had refusals:

- **53052.** One session was refused twice, for at most 0.6 s, within 4 s of the drain. Its log was waiting for a full link. Probably all the new learners' logs started before any booking had been heard, which W was meant to prevent.
- **53032, with lines.** One session was refused for **68 s**. It reached a host 11 s before that one set, and for the next 67 s invited no successor, although it had chosen one. So its base was waiting in a link's queue.
  We did not see why. A base that cannot arrive in time goes after all that can, and under orbits those never stop coming. That order was designed for one pass, and is the first thing to look at.

With links of 775 Mbit/s, which stand for 600 sessions, one run before the change without `link_priority` and one after it with that had no refusal and no late successor in 200 s.
Dry runs of `slow-sky.toml`, `slow-successor.toml`, `large-states.toml` and `uneven.toml` at `4575be64`, one each, had none either. No input waited over 40 ms, and no catch-up took over 1.2 s.

## Wrong guesses

- The first refusal that we read was a late base, so we began with the order and pace of bases. The next thirteen were all logs.
- We expected a few hot functions in the dry run. Its profile is flat, with the agenda at 6%. A run takes about six minutes, and seeds run side by side, so [shards](unreleased/dry-run-on-many-cores.md) were not brought back.

## Left alone

- **The next limit is a host's own four links.** In both runs with 3 refusals, one host led so many sessions that logs filled two of its links at once, and no detour had room. Relaying every second copy from a member would halve what it sends.
- A relayed or forwarded log that stalls still goes directly for 2 s, however full that link is.
- A source does not learn that a host on a detour has died, unless it is a member. The log then stalls for 0.1 or 0.4 s, goes directly for 2 s, and tries again.
- A learner that waits for a nearer donor is sent the log all the while.
- **No detour under orbits has run on real hosts.** Forwarding has, between parallel links, and the simulator forwards by hosts that it picks at random.
