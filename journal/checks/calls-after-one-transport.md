# Calls and effects after the fixes

A model tried [the new transport](../one-transport.md) on real processes, with servers of its own, and compared each find with `58693543`.

## Found
[O3441](../bugs/o3441-next-call-cuts-an-accepted-upload.md), [O3442](../bugs/o3442-long-answer-cuts-an-accepted-upload.md), [O3444](../bugs/o3444-overtaken-request-gives-a-202.md), [T3440](../bugs/t3440-early-refusal-never-ends.md) and [T3443](../bugs/t3443-buffering-proxy-brings-repeats.md).

## What held
Six runs of 80 to 100 s each had five sessions on four hosts, with about 470 calls and 135 faults in all. The server was slow, read slowly, dropped requests, withheld answers, or gave a gateway's 504.
It answered a running key with 409 or by waiting, and also with 202 or 500 in the runs that lost no host.

- **Faults.** Moves, drains, SIGTERM, kills, and pauses of 0.8 to 7 s. One run began on the last release, replaced each process, and was raised to version 7 while calls were open.
- **Checked in the server's record.** Each answer was the real one, no call that was "not sent" had arrived, no call had two keys, and none without keys arrived twice. No keyed call without a deadline was unknown.
- **Effects.** 35 went through 37 faults, and were applied once, in order, with their real answers.
- **With requests open on two hosts.** An upgrade of the app, a save with a forced close and a restore, and `close --save` with a restore each gave true results.
- **True conflicts** of 409 and 423 were given after three moves, with `retrying_gateway = false`.
- **A slow upload** was sent once, through a drain and a further move.

## Not tried
- The limit of 256 requests, TLS to the service, partitions, and a gateway that repeats requests by itself.
- The fixes of O2400, H2783, O2723, T2731, O3322 and T2727, and the clients' changes for H2665 and T2668, were only read, the last two in part. O3261's was not read.

## Leads, from reading
- Over TLS, `Connection::listen` does not return while a record trickles in. An answer in records of 16 KiB at under 26 kbit/s may look silent.
- After a short early success, the next call can begin while the kernel still has up to 4 MB of the body, and so overtake it.
- A renewal compares issuers' names byte for byte, so it may refuse a chain whose names differ only in their encoding.
