Fixed. **O5: a save failed although two disks together held everything.** It is the first step of the advised way out, and the second deletes those disks.

## How it showed

Found by the independent review of `171906a`.

A newcomer had the longest log and no base, and the other survivor had a base from before the start of that log. The case is `audit/cases/saves/save_cannot_join_two_logs.py`.

## Cause

A save took all of its log from one host.

## Fix

A plan is now a base and any number of stretches of log (`host/src/archive/plan.rs`). Each stretch must end at the very position, term and index, at which the next
host's log starts, so Raft's log matching makes the whole one history. If no chain reaches the longest log, the save still fails rather than leave entries out.

## Cost

One field in a host's status.

## Tests

`a_save_joins_one_hosts_base_and_log_to_the_longer_log_of_a_newcomer`, in `crates/cli/tests/operator/saves.rs`. Without joining, it printed
`no host that answers holds a base and the log after it`. In the first case, the save now succeeds.

## Attacks

The first case was run again, and the bug did not show. Joining a damaged log, or one of a stale crew, was only read: each stretch must end at the position that was planned, or the next plan is tried.
