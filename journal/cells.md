# Cells

A host runs one process for each cell, and a session stays in one cell for life. Each cell is a whole cluster under the same sky, so the protocol knows nothing of them.

## The problem

`statite plan scenarios/fleet.toml` puts 161 copies on one satellite, 92 of them sources, with 42 GiB of memory. One process has one event loop, which is full at about 25 sources, and one machine.
Lower limits only [push sessions out of range](fleet.md#the-runs). Several event loops in one process would balance better, and could not span machines, so that was not built.

## Where the cell is written

Cells share host numbers. A process that reached the wrong cell would find a host with the right number that has never heard of the session, which is exactly how a wiped disk looks.

- **In the certificate.** Chosen. The caller dials the name `k3.h17.host.statite`, so a wrong address fails in TLS, and the callee checks the caller's name too. Cell 0 has no prefix, so a cluster can gain cells and keep its credentials.
- **In the session's id.** Not built. No token could then be wrong, but an id is the hash of a stored record, and older ids would have to be told apart by a marker that they might have by chance.
  The price of leaving it out is that `statite token` must ask the hosts.
- **In each data directory**, as the name of an empty file, which cannot be half written. Files with no such name are cell 0's.

An operator has one socket for all cells, and a current cell in which host numbers are meant. Whether a saved session's original could still run is asked of every cell, unless a trace of it shows which one it was in.

## Choosing a cell

A site's sessions stay together until the cell has 16 near that site, and then go where there is least. The question was what "near" means. These are the most copies in one process, by the forecast:

| Hosts that are asked | `dense`, 3 cells | `fleet`, 12 cells | `fleet`, 20 cells |
|---|---|---|---|
| Those in range | 28 | 25 | 17 |
| Those in range within 120 s of now | 16 | 22 | 16 |

The first guess was the hosts in range. But the farm's two sites share each host 100 s apart, and at any one instant neither sees the other, so both began in cell 0.

## Sharing the links

A source starts a successor's base early enough for all the state that will cross the same link. With 11 cells, each would see an eleventh of that. So a host's processes send each other their own figure for each successor,
and add up what they hear. The first version dialled all the others when a process first led a session. That would have put ten handshakes on the live thread just after a fence, so they are now dialled one at a time from the first copy on.
Its effect on late successors has not been measured.

## What an idle process costs

The fleet has 17,600 processes, and nearly all hold nothing. Measured over 30 s, with 100 hosts in 3 cells, on a busy machine:

| | Each | 17,600 of them |
|---|---|---|
| Starting | 14 ms of processor time | |
| Idle | 44 µs a second | 0.8 cores |
| The lab's meter, for it | 130 µs a second | 2.3 cores |
| Memory, with shared pages divided | 2.5 MiB | 43 GiB |
| Resident, as a report counts it | 18 MiB | 310 GiB |
| Threads | 14 | |

That is about 120 processes and 300 MiB for each machine, so all are started, and none on demand. `statite status` took 0.46 s for the 300, which suggests half a minute for the fleet.

## Runs

None of these says anything about latency: the machine's load average was 50 to 330 on 32 cores.

| Run | Result |
|---|---|
| `dense` for 140 s, with 8 MiB and 100 inputs a second | Cells of 16, 16 and 16. A whole host was killed. Every input served, and no refusal |
| `dense` for 200 s, with 32 MiB and 1,000 inputs a second | **Failed.** The hosts got 4.6 cores, fell behind from the first seconds, and had served half the inputs at the end. 19 checks of what was still owed failed; no answer was wrong |
| 180 satellites in 3 cells on 8 labs over loopback, 36 small sessions | A plane drained, a host partitioned, one process frozen and one lab killed. Every input served, with one refusal after the partition |
