*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T21: a source that ran for 20 ms in every 300 kept its session for 2 to 12 s.** Inputs waited for up to 5.8 s, and clients were refused.

## How it showed
An independent review of `bf8c219` saw it in four trials of four, with SIGSTOP.

## Cause
Nothing judged a source by the service that it gave. It only had to keep its lease.

## Fix
A source that is much slower than a follower hands over, and a slow follower gets no fence and is replaced. Long stalls now also cause an election. [The journal](../limping-hosts.md) has the design and the figures.
Some waits are still over half a second: see [T350](t350-lagging-source-of-a-slow-session.md).

## Tests
The stories in `limping.rs`, and `hosts_that_limp_in_turn` in dry runs. With the source's leaving switched off, `a_source_that_limps_hands_over_within_a_second` and two more fail.
`scenarios/limping.toml` runs it on real processes, and simulator seeds from 10,000,000,000 draw such hosts.
