# Upgrading a running cluster

[docs/upgrading.md](../docs/upgrading.md) has the steps.

## The problem

Every release so far told operators to stop all hosts together, which satellites cannot do. The handshake could already agree on a version, but nothing said when a
host may *write* something new. A log entry goes to every later member of the crew, so one connection's version cannot decide that.

## The design

It follows CockroachDB and Kafka, with one more step because there is no master.

| Level | Where it is | Who raises it | What it guards |
|---|---|---|---|
| Build | `ProtocolVersion::{OLDEST, newest}` | A release | What can be read |
| Cluster | `protocol` in the signed configuration | `statite cluster raise` | Who may connect, and start |
| Session | `Crew::version` | Its source, in `source/version.rs` | What may be sent and stored for it |

Only writers look at a version. Readers accept all that their build knows, so the order in which hosts hear of a raise does not matter.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where a session keeps it | In its crew | A note in the ledger | A crew is in the metadata, invitations, welcomes and recoveries already. So an old build can refuse a disk or an invitation without replaying anything, and the entry that raises it is readable by both builds |
| How members confirm | A field in reports and stations' answers | A round of messages of its own | One byte each, and no timer, repeat or state. A member that restarts has a new identity, so its old report cannot count |
| Who must confirm | Every member, learners too, and every station | A majority | The commit would shut the others out, and leave a crew that survives no fault. A dead member is replaced anyway. A dead station delays only what is new |
| Must a confirmation be synced | No | Waiting for the stored configuration | The metadata names the new crew before any new entry follows it, and an old build refuses that disk |
| A founding crew's version | Always 6, and raised a moment later | The cluster's | Founders hear of a raise at different times, and must make the same first crew |
| Rival configurations | The highest version wins, like a revocation | The newest file's | A revocation from an old file would lower it, and let old builds in again |
| A host that is offered a version which it does not speak | Declines that configuration | Takes it, and stops | A leaked key could sign version 9,999, and no host would accept the connection that retires that key |
| Old clients | Served until hosts drop their version | Refused like hosts | An operator cannot upgrade them. They store nothing of a session's |

## A version 7 for tests

It has a report with one more field, and one note for several clients' confirmations. Both are in constant use under load, so using either too early shows at once.

A second binary would add a build of every workspace crate to CI. So the feature `next-version` is turned on only by development dependencies, and one binary plays both builds.
That would prove nothing if build 6 could still decode what is new, so as build 6 it fails to. The simulator plays both on one thread in the same way.

| Test | What it does |
|---|---|
| `stories/versions.rs` | Each voter, learner or station in turn has not heard; the proposal is not committed; elections and recoveries; an old host that accepted just before the raise |
| `sim/tests/mixed_builds.rs` | Builds change both ways amid overlapping faults, and every restart forgets the raise. No handshake is simulated, so the session's rule has to hold alone |
| `cluster_one_process_at_a_time.py` | Five hosts and two stations go 6, 7, 6, 7 and are raised, with two killed sources, under six clients. A host that was silent comes back too old |

800 further seeds had 2,235 upgrades of a host, 248 returns to the earlier build and 800 raised sessions, 154 of them beside outdated hosts. None failed.
The model has 8,862 states, and a counterexample for each of its four rules.

## Under the reference load

The lab was patched to start each process as the build that a file names. `6f9e0ec3` has the patch and `scratch/rolling.py`, and was reverted, since the lab has no other use for builds.
Three sessions of 256 MiB and 4,000 inputs a second ran on five hosts for 355 s, with headsets at two stations. Each host in turn was drained for 10 s, killed and restarted, from 6 to 7, back to 6, and to 7 again.
The stations were restarted in each pass too, and a source was killed in the middle of each, and once at the end. It was an optimised test build, on five cores of a busy machine.

| Run | Inputs served, of those offered | Refusals | Broken promises | Longest wait | Resuming after a kill, at worst |
|---|---|---|---|---|---|
| Hosts only. The patch missed the stations, so `raise` was rightly refused, and named them | 4,259,878 of 4,259,878 | 0 | 0 | 278 ms | 171 ms |
| Hosts and stations, then `raise 7`, and a killed source after it | 4,259,878 of 4,259,878 | 0 | 0 | 184 ms | 163 ms |

The promises on time were not judged. Planned handovers paused for 243 ms at p95 in the first run and 40 ms in the second, which was not looked into, since the machine was busy. One binary played both builds.

## Found on the way

The handshake still offered `statite/5`, although messages were of version 6 and the manual said 6. A host of `3b93b6a9` would have connected, and dropped every message as malformed.

## Left alone

- The model was written after the code. It has one source and no stations, which only the simulator covers.
- The case in CI has 120 inputs a second of a small app. It has not been run with a separate binary as build 6, which `STATITE_6` allows.
- No rule was removed from the real code to see the stories or the simulator fail. A patch in `planted/` should do that.
- A recovery from disks that all lack the raising entry goes back to the earlier version, with a log that has nothing new. It is then raised again.
- A save does not name its session's version. An old build fails on its first new record, with "malformed data". Add that with the first real change of a stored record.
- Version 7 changes no record of a station or base, and no client's message. The rules for those are in the manual, and untested.
- `status` shows a station that is too old as silent, since hosts refuse it. Its own log says why.
