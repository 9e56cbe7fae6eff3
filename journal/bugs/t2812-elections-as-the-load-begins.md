Fixed. **T2812: in one run, all 200 sessions held an election in the same second as the load began, with no fault.** No client was refused. The fault was the lab's: its relay had stopped.

- **Trigger.** `plane-pass.toml` on a machine that is short of cores as the sessions start. In the first run the hypervisor withheld 17 s. A run on 30 cores beside compilers repeated it, with 148 elections and 104 moves.
- **Cause.** The elections came in the second after the 200 checkers' threads had started, and the relay was 582 ms late in that second. Each thread builds its session's whole state, in the relay's process.
  The likely link, which was not traced in the kernel, is a thread that loses its core while it holds the lock on the address space. A source that has had no answer for 400 ms steps down, so a silence of every link costs every crew an election.
- **How that was checked.** Ten sessions ran while the lab's process was stopped. Stops of 80, 130, 200 and 300 ms caused no election. One of 450 ms caused ten, and four sessions changed host.
- **Fix.** Only one reference run for each core builds its state at a time. On 12 cores, in two alternating pairs, the relay's worst lateness fell from 183 and 131 ms to 101 and 55. That build also [staggered](../staggering-crews.md) its first bases.
  On 30 quiet cores it was 53 before, and 20 and 48 after, with no election in either. A hypervisor can still stop the relay, and the report then says that it fell behind or gives its worst lateness.
- **Not chosen.** A source that never steps down would ride out such a silence, which took 930 ms from one input and not 450. But the start of a recovery, a host's status and its calls all rely on an isolated source giving up.
- **Test.** `as_many_start_at_once_as_there_are_cores_and_no_more` in `crates/lab/src/load/cores_for_starts.rs`. No test shows the stall itself, which depends on the machine.

Found by a model, in one run at `58693543`:

    statite run scenarios/plane-pass.toml --duration 130s --seed 7301
