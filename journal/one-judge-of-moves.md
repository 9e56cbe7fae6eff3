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

The stories in `late_links.rs` and the sweep in `lateness_sweep.rs` print theirs.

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
- [T2623](bugs/t2623-filling-queue-keeps-the-source.md) was put down to the stretched timeout. Most of it was the limping rule waiting for round trips that it did not need.

## Left alone

- A planned move can go to a host whose ground link is late. It then flees within about a second, and the plan may send it back 10 s later.
- An idle client that is late to every host shows no progress, so its session moves every 10 s.
- A client whose round trip is near 1.8 s is refused and reopened again and again: 29 times in seed 42 of the sweep. So the sweep sets no bound on refusals while every host is late.
- A move for a host that pauses its source has no back-off, since that source serves nobody. The detectors' own limits are unchanged.
- A calm is judged by the source alone. Trouble that returns after each calm of over 3 s moves the session each time, but at most twice in 10 s among three voters.
- T2812, in which 200 sessions held an election in the same second as their load began, was not looked into.
