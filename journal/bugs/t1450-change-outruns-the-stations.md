Fixed. **T1450: a change of configuration just after a site's start exited with 1, although all its hosts and stations were running.**

## How it showed
Found by the lead, in a run of CI: `revocation_on_a_bare_mount_point:after_an_upgrade` failed in its set-up, with "only a bare majority of the hosts and no station has it". In the next run two cases without stations failed in the same way.

## Cause
[S901's fix](s901-confirmed-change-is-dropped.md) lets a bare majority confirm a change only with a station. A host that is still catching up does not count, so three hosts that have just started can be a bare majority.
`spread_through_stations` gave up on a station at its first look, before that had connected to any host. And `await_catching_up` waited for such a host only if there was no majority at all without it.

## Fix
While a bare majority has no station, the command goes on asking for 2 s. It waits as long for a host without which the majority is bare.

## Cost
With all stations down, such a command takes up to 2 s longer to fail.

## Test
`audit/cases/run T1450` failed three times of three without the fix, with the same message.
