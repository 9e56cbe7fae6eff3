# Placement that prices load

The figures here are from [the unreleased work](unreleased/README.md), from which the code was taken unchanged. Today's forecast of 600 sessions has logs at 45% of the fullest link, and no late successor.

## The problem

At twice the fleet's 600 sessions, logs alone took 95% of the fullest link in the forecast. All sessions of northern Europe find the same few hosts nearest, and each host has four links.

## The design

A booking names the session's source and successor, and the traffic that it brings them. A successor costs ten times the square of what others have booked on it, in links' worth, and at most half of a far hop.
Hosts and forecasts call the same code. A session counts those whose base is there or on its way, and those with a lower salt, so that they do not all leave together.
In two minutes of a dry run of `europe.toml`, 190 sources made 192 choices, so it does not swing. Telling every host in range of each booking changed nothing that could be seen there.

## What each change gains

These are forecasts of `fleet.toml`'s sky with `link_priority`, more sessions and no limits on hosts.

| 1,200 sessions, 15 minutes, three seeds | Late successors | Logs' share of the fullest link, % | Bases for each handover | Pause from light, p95, ms |
|---|---|---|---|---|
| Before | 1, 9, 1 | 96, 95, 96 | 1.94, 1.87, 2.00 | 3.20, 3.39, 3.29 |
| [T300](bugs/t300-early-standbys-crowd-links.md) fixed | 4, 3, 0 | 83, 77, 93 | 1.80, 1.76, 1.79 | 3.18, 3.27, 3.22 |
| **And the price** | 2, 1, 0 | 85, 90, 88 | 1.81, 1.78, 1.81 | 3.17, 3.22, 3.18 |
| With three times the price | 5, 0, 1 | 78, 82, 81 | 1.82, 1.79, 1.82 | 3.19, 3.22, 3.19 |
| With half as much time again for a successor's base | 1, 3, 1 | 82, 91, 88 | 1.83, 1.80, 1.82 | 3.15, 3.17, 3.18 |
| Without `link_priority` | 41, 29, 27 | 71, 79, 77 | 1.80, 1.74, 1.79 | 3.20, 3.28, 3.21 |

**By itself the price gains little.** The busiest host leads 7% fewer sessions, and the change in late successors is within the spread between seeds.
At 600 sessions the pause is 3.06 ms with it and 3.05 without. No successor is late there, also with one session in ten at 1 GiB (one seed).

| 1,800 sessions, 10 minutes, one seed | Late | Logs, % | Most sources on a host |
|---|---|---|---|
| Before | 17 | 112 | 248 |
| The price alone | 29 | 93 | 215 |
| T300 fixed, alone | 7 | 93 | 247 |
| **Both** | 20 | 90 | 210 |
| Both, and bases queue as if spare routes added half a link, one, or two | 136, 528, 543 | 103, 107, 131 | 252, 265, 293 |
| A price for the logs on each new member's route, alone | 25 | 84 | 259 |
| That and the hosts' price | 31 | 80 | 180 |

## Dry runs

These are whole runs of `europe.toml`, at `c53b23a4` with the first commit of [whole ticks](whole-ticks.md). Each took about 16 minutes on one core. None was made without the price.

| Seed | Handovers | Refusals | Late successors | Longest wait, ms | Bases | Given up, MB |
|---|---|---|---|---|---|---|
| 66001 | 412 | 0 | 0 | 35 | 700 | 1,610 |
| 66002 | 393 | 0 | 0 | 30 | 651 | 1,167 |
| 66003 | 406 | 0 | 0 | 57 | 691 | 2,449 |

## What failed

- **Counting spare routes in the queue** looked like the obvious gain, since bases take turns at the pace of one route. But the same figure prices a successor's links, and that price is what spreads sessions most. Spare routes also end on the same four links of the same host.
  Counting them for the turns alone was not tried. The code is in the commit "Count spare routes when bases queue for a link".
- **A price for the logs on a route** added nothing to the hosts' price, which gave 79 to 80% in those runs, and it doubled the cost of advice. It is in "Price the traffic of hosts and links in placement".
- **A donor's least pace in the forecast,** 15% of a link for each base, gave 104 late successors at 1,200 sessions without `link_priority`. Donors apply it to each peer and not to each base, and back off, so that was too harsh. It is left out.

## Left alone

- Of the bases on a full link, those from different processes share it whatever their deadlines. A late successor's is not preferred.
- Hosts book a state's whole size, and forecasts its compressed size, which is 70% of that.
- A forecast's sessions see every booking at once. Hosts hear only of crews that they are in.
- A learner's log starts with its base, in forecasts as on hosts.
