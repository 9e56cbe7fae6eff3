# Moves at the limits

## The problem

[One judge](one-judge-of-moves.md) made a session wait after a futile move. But a busy machine still set off many first moves, and those came too late to help.
A temporary line in the log gave each move's reason, and the limping rule's sums. Runs used a virtual machine of 32 cores, one run each, on the same seeds before and after. *Stolen* is for how many seconds its cores waited for its host's.

| Run | Stolen, before and after | Before | After |
|---|---|---|---|
| `plane-pass`, 80 and 76 s | **161**, 10 | 67 moves for limping, all for stalls, within 3 s. Pause p95 339 ms | None. 77 ms |
| `dense`, 80 s, the kill at 45 s | 8, 1 | 19 for limping, in one instant. Pause p95 410, worst input 804, no refusal | None. 31, **1,069**, no refusal |
| `uneven`, first 54 and 50 s | **69 in 110 s**, 7 | 47 for slowness, 25 refusals | 6, and 1 refusal |
| `limping`, 150 and 110 s, gaps of 3 to 4 s | 1, 1 | 12 for limping. 5 refusals, at a fault that the second run did not reach | 12 for limping |
| `plane-pass` on 11 cores, 70 s | 0 | 356 for being unheard, [in an earlier run](staggering-crews.md) | 1, and 3 for limping. **988 elections and 1,261 refusals** |

Far more was stolen in two of the runs before, so only `dense` is a fair pair. The runs after lack the rules for saturation and for idle clients.
`source-loss` for 75 s and `station-faults` for 70 s refused nobody before the changes. No scenario was run whole, and `faults.toml` not at all.

## What was wrong, and the rules

| Cause | Rule |
|---|---|
| A live thread with too much to do has rounds of 10 to 40 ms. Each counted as a stall, and as nothing else ran, the host "hardly ran". After a quarter of a second all its sessions left. On real machines eight left in one round, just as the spell ended ([T22](bugs/t22-plane-pass-collapses.md)) | A source leaves at once only if single waits are long: five stalls of 50 ms, or as much beyond 35 ms. Shorter ones must last for 3 s, and the host then sends one session away every 250 ms |
| Three seconds of calm cleared the count of futile moves, and a starved machine is late in bursts ([T3380](bugs/t3380-bursts-of-lateness-keep-moving-a-session.md)) | Once a complaint has outlasted a move, the stay is 60 s, and only a calm as long clears the count |
| An idle client that is late to every host shows no progress, and was taken to get nothing ([T3382](bugs/t3382-idle-far-client-keeps-moving-its-session.md)) | After a futile move, only a client that lacks something counts as getting nothing |
| A client that waited for a crew which was all late was taken to be unheard | Its complaint waits for the same [grace](not-collapsing.md) as a silent follower, unless the source hears no client |
| A saturated source went to a follower that was as short of cores, even after its own queue had gone ([T3381](bugs/t3381-saturated-source-goes-to-an-equal.md)) | It goes only while it is saturated, and only if the follower's load is a tenth lower |

`starvation_sweep.rs` has the second and the last by themselves. In six seeds of 150 s, where promise 9 allows three moves:

| Starved in bursts | Moves before | After | Longest wait |
|---|---|---|---|
| The ground's machine | 7 to 13 | 2 or 3 | The same |
| All hosts' turns | 3 to 6 | 0 | The same |
| All hosts' processes | 0 to 2 | 0 | The same, or 0.1 s less |

The rule for a late crew has no test of its own, and its share of the 356 is not known.

## Options

| Option | Why not |
|---|---|
| Subtract the live thread's processor time from its stalls | On real machines the thread waited for a core for 60% of such a spell, so most of it would still count |
| Judge a follower by its worst stall of the last minute | A host that had one fault would be no refuge from the next host's |
| A budget of moves for each session, whatever their effect | A second real fault within a minute would get a client refused |
| Only send sessions away one by one | The first would still leave as the spell ended, and its pause would be the whole stall |
| Compare the stamps of hellos, to tell a late station from a late link | A starved station is late in reading, which looks like a late way down |

## Wrong guesses

- I took the refusals behind a starved ground for the cost of the first move. With no other host in range there were as many, in two seeds of three, and one fewer in the third: inputs there take 1.9 to 2.6 s on any host.
- For saturation I first asked only whether the follower was too slow by the usual limit. No move went away. They all came as a burst ended, when the follower's load had begun to fall, and the source still remembered its trouble.
- The rule for a host that hardly runs was already in `58693543`. Why its four plane passes had no burst is not known.

## Left alone

- `uneven.toml` needs more than 32 cores: hosts took 16 and the lab 14, and it served 95% of what was offered. Followers of its busy sessions are still passed over as too slow, 19 times in 50 s, and each costs a base. Its one refusal was `Behind`.
- On a third of the cores the lab's relay was up to 0.6 s late and dropped packets, and elections follow. That was not traced.
- In `dense.toml` one host is swamped for some seconds while the killed one is seeded again. Its sessions now stay, and the worst input was later.
- A source that is lost while a follower's disk syncs every 10 to 310 ms costs at most 0.43 s in virtual time, and no refusal. The refusals 6 s later that one workload had shown did not appear.
- The five refusals in `limping.toml` came when a source stopped hearing, 3 s after another fault. The scenario leaves 6 to 8. They were not traced.
