Fixed. **R34: after 17 recoveries that lost nothing, a member with an early base was never released,** so `host drain` never ended.

## How it showed
Found by a tester of the core, who cut the power under a quiet session again and again.

## Cause
A crew merges its oldest gaps, and the merged one covers work that is in the log. A base from there passed for one of a lost history.

## Fix
A base that the host's own log leads to is judged with that log, as in [R21](r21-former-crew-holds-its-hosts.md). It is also deleted once a newer one replaces it.

## Cost
None.

## Tests
`after_many_recoveries_a_host_with_an_early_base_is_still_released`, and `eighteen` in `audit/cases/recovery/many_power_cuts.py`, which failed with "the drain never ends".

## Attacks
`eighteen` failed by chance, when a host had been released after the first recovery. Its tombstone was from a merged gap, so it seemed to show work that the crew lacked, and the host declined every invitation for good.
A tombstone now keeps its host out only if it would stop that crew. `after_many_recoveries_a_host_with_an_early_tombstone_can_join_again` failed with "host 3 declines for ever".
A host that still has a log from a merged gap kept it, and stayed out. That was [R58](r58-old-log-after-many-recoveries.md), and gaps are no longer merged.
