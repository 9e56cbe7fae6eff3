# The slowest failovers

After [fitted timeouts](fitting-timeouts.md) and [the rule for limping sources](leaving-a-limping-source.md), three scenarios still missed their targets at the worst input. This entry traces those misses.
Temporary notices gave each timeout that a source asked for, each member's reason to stand, and the sums of the limping rule at each tick. Small runs used five cores of a busy machine, and whole scenarios 32 cores from which a hypervisor took 2 to 56 s.

## `faults.toml`

**The wait of 30 s was the scenario's own.** It silences one client from 30 s on, for 70 s. An input that was in flight then waits until the silence ends, which in a run of 60 s is at its end.

**The four refusals did not come again,** with 4 sessions for 60 s or with all 16 for 150 s, so they are not explained. That seed cuts the power of every host at 17 s, and sessions reopen about 3 s after it returns.
`station-faults.toml` refused nobody in 150 s. Neither scenario has been run at its full length.

## `source-loss.toml`

**A source that died just after a handover** cost up to 0.47 s. The fence promised the default 375 ms, the successor asked for the default until its first tick, and a promise is never shortened.
On 32 cores the slowest resumption of one run, 0.38 s, was of a source that had led for 28 ms. Handovers come in groups and a seed fixes the times of the kills, which would explain why one seed met this repeatedly.

The fence now carries a timeout of at least 150 ms plus two round trips, and the successor asks for the same until it has measured its crew. The lease's model already had fences of either length.
In a story, no input waits 250 ms if the source dies 0 to 400 ms after it took over. In 20 dry runs of 150 s with about eight kills each, the longest wait was 0.24 s.

Split votes, the client's search and the wait for stations were suspected, and no slow resumption showed them.

**The target of 0.25 s is still missed, for another reason: sometimes no standby is hot.** One run before the change had 1.5 s, where the only other hosts in range were still fetching their bases.
One after it had 0.52 s, whose cause was not printed. In that run a base that was due in 2 s took 14 s, and a session was refused with no fault of its own. Dry runs do not show this. It belongs to [T8](bugs/t8-late-successors.md), and was not traced.

## `limping.toml`

There were four causes. All need a busy host, which is why the stories and a run with three sessions had missed them.

| Cause | Change | By itself, the worst wait in ms |
|---|---|---|
| The source's *least processor time* for a turn was set against twice a follower's *longest time by the clock*. On real hosts those were 7 and 21 µs with no fault. So a source at a fifth of its speed looked no slower, and with a long queue the difference cancelled the evidence of a stutter | A follower reports its longest processor time, or half its present time by the clock if that is more | One busy session: stuttering 1,187 to 356, throttled 995 to 355 |
| A busy session fills the room for unsynced entries in under 4 s. A source with a slow disk asked to move after 2 s, and then waited for the advised successor and for that to be in step | Once its turns have stopped, it hands over to any hot voter whose disk works | Whole scenario: 1,220 and 855 to under 250 |
| Of each stall of 50 ms, 20 were forgiven, so leaving took eight stalls. A host with 14 sessions was by then too far behind to fence | Nothing is forgiven while the process is stalled for three quarters of the time | Whole scenario: 2,949 and 11 refusals to 744 and none. Those runs lost 56 and 3 s to the hypervisor, so part of this is the machine's |
| A swamped host's rounds and round trips span many stalls, and only the last was known. The others passed for the crew's delay, so the source stretched its own election timeout, and kept sessions that it could neither serve nor hand over | Every recent stall counts, in the timeout and in the rule for leaving | 14 sessions, together with the row above. Running 5 ms in 60: 1,636 to 543. Running 3 ms in 60: 2,996 and a refusal to 285 |

**My wrong guess** was that the first change would do. It gave 272 ms with 11 sessions on five cores. On 32 cores the whole scenario then had 2,949 ms and 11 refusals, where it had had 2,666 and 3.
The small run had not swamped the host's live thread. Shortening the time for which the host runs did, and showed the last cause.

With the first three changes, the whole scenario had no refusal, 39 ms at p99 and **744 ms at worst, which misses the target of 500.** That was one run. The last change has a unit test and the small runs above, and no story, since a story's host is never swamped.

## Left alone

- A saturated source with no faster follower still waits for the advised successor, and up to 1.5 s for that to be in step. One waited 4.4 s with two hot voters in range.
- A headset whose station freezes or is cut off waits 0.6 to 0.9 s, since its library allows 0.8 s of silence. A station that is killed closes its connections, and costs 0.13 to 0.15 s. A station's machine that loses power would be silent.
- In a term's first second the margin is 150 ms even after a fence, so a source that dies then costs about 0.22 s. Less would risk elections while a successor warms up.
- If every host has lately stalled for 100 ms, timeouts are over 300 ms for some seconds.
- Of 1,500 fresh seeds from 52,000,000,000, none broke a promise of safety. 52000002684 reopens later than 5 s after a power cut, as it did before the last three changes. It was not traced.
