Fixed. **O8: a drain said "may be stopped" while a recovery needed that host's log.** SIGTERM stopped such a host at once too.

## How it showed

Found by the independent review of `171906a`.

After a power cut, two hosts waited for the third. One was drained and replaced, and the session was lost. The case is `audit/cases/configuration/drain_ignores_recovering.py`.

## Cause

Both left out replicas from before a restart, since those have no vote.

## Fix

Both use `SessionStatus::needs_host`, by which anything that is not closed counts until a source has released it. A drain also fails if it finds that the host is no longer
draining, as after a restart.

## Cost

A drain, or SIGTERM, waits for its whole time on a host that holds a replica which no source can release.

## Tests

`a_host_is_not_drained_while_a_recovery_needs_its_log`, in `crates/cli/tests/operator/commands.rs`, and the story `a_host_that_is_told_to_stop_stays_while_a_recovery_needs_its_log`.
With the old filter, the drain exited with 0, and the host left with `Some(0)` sessions. The first case now prints `h0 is draining, but is still needed by turbine`.

## Attacks

The first case was run again, and the bug did not show. Nothing else was tried.
