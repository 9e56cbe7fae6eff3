Fixed. **T21: a source that ran for 20 ms in every 300 kept its session for 2 to 12 s.** Inputs waited for up to 5.8 s, and clients were refused.

## How it showed
An independent review of `bf8c219` saw it in four trials of four, with SIGSTOP.

## Cause
A source only had to keep its lease.

## Fix
Each member notes the ticks that are over 75 ms late (`protocol/src/member/stalls.rs`). It *limps* if three such stalls have ended within a second, and add up to 0.6 s.
A source that limps hands over to a voter that has not stalled in that second, and a member that limps is given no planned fence until the source sets. If every host stalls, nothing moves.
On real processes the session moved after 0.9 s, with no refusal.

Commit `b38d524f` instead compares hosts by all their delays. That also finds many shorter stalls and lagging links, which this does not. It was not taken, since it moved sessions between hosts that were only busy.

That rule has since given way to [one that also sees shorter stalls, slow processors and lagging links](../leaving-a-limping-source.md).

## Cost
Two more bytes in each report. The limping host stays a voter.

## Tests
`a_source_that_limps_is_replaced_within_2_s`, `a_source_stays_if_every_host_limps`, and `audit/cases/run T21`.
