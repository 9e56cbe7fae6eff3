Fixed. **O6: a restore shut its original out of the service.** The original's owed effects were then rejected for ever.

## How it showed

Found by the independent review of `171906a`.

A suspended session still owed effects when a copy was restored. The service rejected all of them as stale, even after the copy was closed and the original resumed.
The case is `audit/cases/saves/restore_shuts_original_out.py`.

## Cause

The copy sent its inherited effects under the original's id with term 2⁵³ − 1, so as never to be stale itself. The service remembered that term.

## Fix

The copy never names a term that the original has not reached. It starts from the original's last known term, which its spec records. After a rejection it takes the term that
the service has seen: from the value of `Statite-Stale-Term`, or else from the service's position, or else by counting upwards.

## Cost

One field in each ancestor of a session spec. An inherited effect can be rejected once and sent again 100 ms later. A service that neither states its term nor keeps
a position costs 100 ms for each term that the original has gained since the restore, which is long if the original is recovered from disks meanwhile.

## Tests

`a_restored_session_does_not_shut_its_original_out_of_the_service`, in `crates/cli/tests/operator/saves.rs`, and `an_inherited_effect_never_goes_beyond_the_term_that_the_service_has_seen`,
in `host/src/service/http/tests.rs`. Both failed with the old term, the first because the service's term was beyond the original's. In the first case, 15 of 15 effects are now applied.

## Attacks

The first case was run again, and the bug did not show. With a service that neither states its term nor keeps a position, the fix causes a hang, which is [O21](o21-inherited-effect-cannot-find-the-term.md).
