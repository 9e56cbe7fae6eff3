# Judging overload

The checker of promise 16 is given each overload before the run, computed from the scenario, and excuses only the sessions that are refused in it.
A host is made short of processor time by a queue in the lab's rig, so that the load is the same on every machine.

**The problem.** A runtime that may refuse under overload could pass any test by calling it one. And until now each copy had a core to itself,
in real runs and dry ones, so no scenario could say that hosts are too few.

| Question | Options | Chosen, and why |
|---|---|---|
| What makes an overload | A host's reason for refusing; the emulator's record of full links; the scenario | The scenario. A runtime can give any reason, and can fill a link with work that nobody needed |
| Which scenarios | All whose load is above 1; those that ask | Those that ask, and then only where the load is above 1. In `all-too-slow.toml` no host can keep up for a while, and it must go on being judged as it was |
| The processor time needed | One copy of each session; two, with the standby; the crew's three | One. It is the least that any runtime could do with, so it excuses least |
| How hosts lack it | Pinning to real cores; a lower `speed`; `hosts.limits.cores`; a queue | A queue of turns of fixed length. Real cores differ by machine, a speed slows each copy without making them compete, and a limit is only a host's own setting |
| When the excuse starts | At the last service; at the overload's start | At its start. The promise divides sessions into those that fit and the others, and a session that will not fit suffers before it is refused |

A latency that falls in an overload is therefore held back, and counted at the end unless its session was refused. A session that is never refused,
and only waits, is excused nothing.

**The first dry run of [`overload.toml`](../scenarios/overload.toml)**, before any change to the runtime, failed. The plane pass kept 25% of the state in service, where 45%
is asked. Of the 100 sessions, 30 were refused outside either overload, 15 reopened too late, and 28 waited for over 2 s with no refusal.
