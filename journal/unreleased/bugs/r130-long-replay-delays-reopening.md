*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **R130: a session with a large state can reopen later than 5 s after a power cut,** above all when many share its hosts. That is fixed for states up to about 30 MiB. Nothing is lost, and no operator is needed.

## How it showed
In the simulator, a host that took 25 ms a turn was still replaying 218 entries 5 s after the power came back.

## Cause
A member saved a base when its log had grown by so many bytes, whatever replaying them would cost. A recovery is not confirmed until a copy has reached the log's end.

## Fix
A hot member also saves one once its copy has used 1 s of processor time since the last, or 60 ms for each MiB of state if that is more.
The simulator counts replay in the 5 s again, except for its states of 256 MiB.

The member that a recovery would load first has a limit of 12 ms for each MiB, which is 3 s for 256 MiB. The same limit on every member would cost three times the writes.
By arithmetic it adds at most one base in 75 s at the reference load, or about 2.6 bytes written for each byte of input. That was not measured by itself.

## What is left
`farm.toml` at `a98d0a32`, on 32 cores, with all power cut for 1 s after 120 s: the 10 sessions of 24 that reopened on another host were silent for 10 to 19 s. The others' times were not recorded.
Replay alone is up to 72 s of processor time there, on a machine that also runs the lab. Each session's limit takes no account of the others on its host.

With 4 sessions, a debug build and 12 cores, they reopened 3.3, 3.7, 5.1 and 5.4 s after the power was due back. Of that, 1.6 s went by before the crews re-formed, 0.8 s on loading, and 0.8 to 2.7 s on replay.

With 8 sessions, a release build of `1e88d525`, 12 cores and disks in memory (seed 72002, one run), they reopened after 2.4, 3.2, 4.6, 5.2, 5.3, 5.9, 10.8 and 11.6 s. Starting took about 1.1 s, loading 1.1 s, and replay 2.3 to 3.5 s.
The last two replayed their whole logs on a host of half speed. It had become the first to load only 1 to 5 s before the cut, and a host saves one base at a time.
The next step is for `rebuild::first` to look about 30 s ahead. That would shorten only those two. The rest need a replay limit under 3 s, which costs more bases.

A small session reopened within 2.5 s in each of 100 power cuts of real processes.
Once recovery could do without some voters, 100 more took 2.2 s at the median and 3.5 s at most (seeds 72011 to 72015), and ten runs of a cut that outlasts the crew's window took 1.4 to 1.6 s. That was a debug build on a shared machine.
An earlier attempt, at a load average of up to 1,600, missed the deadline in all five seeds and in 8 of 13 long cuts. In the two logs that were read, the crew had re-formed within a second or so, and loading took the rest.

## Tests
`an_app_with_dear_turns_and_small_inputs_reopens_within_5_s`, `so_does_one_of_256_mib`. `so_does_one_that_shares_a_core_with_seven_others` is expected to fail. It stands for the other sessions by slowing each turn.
