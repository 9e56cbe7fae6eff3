# Long bodies

## The problem
An effect's body is limited to 64 KiB, and a photograph is not. To log one would stall the session: 8 MiB take 27 ms on a link of 2.5 Gbit/s, and every input of every session on that link waits behind them.

## What was built
A call's body is never logged, since every copy of the app makes the same bytes. It is copied once, during the turn, and hashed once, on the copy's thread. Both ledgers and the request share that buffer, which is freed when the call has its outcome.
It does not count towards the uncommitted bytes at which a source holds inputs back. Open calls have their own limit of 32 MiB.

The limit of 12 MiB holds 8 MiB in Base64. A longer body is declined before it is copied.

## What `b38d524f` did, and why it was left out
| There | Its figures | Here |
|---|---|---|
| An app could lend a body of up to 64 MiB, and the host copied 256 KiB each millisecond, in logged turns | 64 MiB went up in 0.5 s. The worst input took 18 ms, against 8 with no calls | It needs rules for a half-copied body at a suspension, an upgrade and a close. One copy of 8 MiB is 2,048 page faults, and that of 64 MiB was eight times as many |
| A long answer was logged in parts of 32 KiB, each with a turn | 64 MiB came down in 2.8 s. Sharing a backlog's pacer broke 2 seeds of 2,000 | A new source had to call again to get the rest, which [at most once](calls-at-most-once.md) forbids. Answers are cut at 64 KiB |
| Leases were renewed during an upload, and a move began it again | | A claim needs no lease, so the old source finishes its upload |

Those figures were from one run each, on a debug build.

## Left alone
- An open call's body is in the ledger, which is sent whole with each base and each delta sync, and is not counted in a host's memory.
