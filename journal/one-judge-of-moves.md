# One judge of when a source leaves

## The problem

In the run of 600 sessions, those behind two starved ground machines moved up to 35 times, and each move starved them further. Of 2,595 moves, 663 were for being unheard and 191 for slowness.
Fourteen rules could move a session. Only the one for limping remembered that a move had not helped, and the one for complaints did not ask whether its successor had just failed.

## The design

The code is in `crates/protocol/src/source/handover/`. The detectors give reasons (`reasons.rs`), and `choice.rs` decides.

| | Reasons | When | To whom |
|---|---|---|---|
| Must | Setting, no hot copy, turns stopped, memory needed by another session, a client that gets nothing | At once | The best hot voter |
| Should | A client that is served late, limping, saturation, starved jobs, a silent service | When the back-off allows | Only a *sound* one: it hears a client, does not limp, and has not fled from the session in the last 10 s |

The fence carries three counts of futile moves: for complaints, slowness and the service. After one such move a source stays for 30 s, and that doubles up to 240 s. A count is cleared once the trouble has been absent for 3 s, which doubles too.

**A client that gets nothing looks like one that is very late,** for one round trip. So the source watches the term, acknowledgement and output in its hellos. It must leave if those stand still for 0.3 s, or after futile moves for 1.2, 2.4, 4.8 and at most 9.6 s.
That wait comes to outlast the round trip, as a retransmission timeout does. A source that hears no client at all is not held.

It replaced `avoided`, `AVOID_FOR`, `left_limping_at`, `HELPS_WITHIN`, `STAYS_FOR`, two tests of a successor, and four places in which a source excluded itself. It added four constants. The code is longer, by about 230 lines with its unit tests.
A source that gives way to another session's memory no longer overwrites an operator's request, and is reported as too slow.

## Numbers

The figures before are those of the bugs' reports, on real processes. Those after are from virtual time, unless a case is named, and then are only the limit that it kept.

| Fault | Before | After |
|---|---|---|
| A station 1.3 s late to every host | 42 moves in 20 s, and 6% of the inputs that are served without moves | 2 moves in 25 s, and as many inputs as without moves. The case: at most 6 moves |
| The same, 0.3, 0.5, 0.8 and 2 s late | 11 moves in 30 s at 0.3 s, in the lab | 0, 1, 1 and 2 moves |
| The source's ground link 0.8 s late | 7 or 8 refusals in 15 s | 1 move, no refusal, and a wait of 1.0 s |
| The same, 1.3 s late | 14 moves, and 7 s of outages in 15 | 1 move, no refusal, and a wait of 1.0 s |
| A queue that fills between source and crew | Refused in 21 of 56 tries, in virtual time | None |
| Four sessions starve each other's jobs | 9 moves each in 60 s | The case: at most 2 each |
| Three sessions and a successor that stutters | 6 to 8 moves | The case: 3 |

In 48 seeds of `lateness_sweep.rs` no session moved more than once. Of 4,000 fresh seeds of the simulator, from 5000000, the same one failed before and after: 5003833, on the time to resume. Neither `uneven.toml` nor the 600 sessions have been run again.

## Options

| Option | Why not |
|---|---|
| Act only on a complaint that names the present term | A client never learns the term of a source that it cannot hear, so that source would stay. It was rejected by reading |
| One count for all troubles | A late station, or a service that is down, would hold a session on a host that limps |
| Carry the hosts that have fled in the fence | Each knows that itself and already reports it. That also survives elections, and works at version 6, where the fence has no counts |
| Compare the stamps of hellos at the source and the followers | It shows which host hears a client sooner, but not which the client hears sooner. So the trial move would stay. It would stop a planned move to a host whose way up is late, and is worth building |
| Tell the sky which hosts limp | Each flicker of the verdict would cost a base |

## Wrong guesses

- A story about backlogs failed when ties between successors went the other way. It had always moved its session for no reason, as the source came back into range ([T2473](bugs/t2473-needless-move-after-a-slow-start.md)).
- The first version took the progress in a token's hellos for that of the process that complained. But of two connections with one token, the newer is often answered only after a move, so it went unserved for 10 s ([H911](bugs/h911-older-connection-drowns-the-newer.md)'s case). Such a complaint is not held back now. That a move is needed at all is a weakness that remains.
- A dry run with full links (`followers_behind_full_links`) stranded sessions on one of 20 seeds once followers out of range sent a few more pings. They send none now, but any change can shuffle that case.
- [T2623](bugs/t2623-filling-queue-keeps-the-source.md) was put down to the stretched timeout. Most of it was the limping rule waiting for round trips that it did not need.

## Left alone

- A planned move can go to a host whose ground link is late. It then flees within about a second, and the plan may send it back 10 s later.
- An idle client that is late to every host shows no progress, so its session moves every 10 s.
- A client whose round trip is near 1.8 s is refused and reopened again and again: 29 times in seed 42 of the sweep. So the sweep sets no bound on refusals while every host is late.
- A move for a host that pauses its source has no back-off, since that source serves nobody. The detectors' own limits are unchanged.
- A calm is judged by the source alone. Trouble that returns after each calm of over 3 s moves the session each time, but at most twice in 10 s among three voters.
- T2812, in which 200 sessions held an election in the same second as their load began, was not looked into.
