Fixed. **O12: `status` said "serving" while nothing could commit,** and `close --force` succeeded while a majority out of reach could be serving.

## How it showed

Found by the independent review of `171906a`.

Writes failed on both followers, and clients were refused for 18 s. The case is `audit/cases/tools/status_says_serving.py`. The second part was found by reading.

## Cause

A session's state came from its ledger alone. A forced close without a source always reported `closed`, with a caveat in its text.

## Fix

A source is `stalled` once it has gone 1.5 s without its lease, or with entries that it can neither commit nor emit (`source/commit_watch.rs`). An idle one
is `stalled` too, unless two voters have a base and a disk that takes writes. Each member writes every 2 s or so anyway, and reports a write that has waited for 2 s. So that shows within about 7 s.

A forced close without a source asks every host, follows the newest crew that any of them knows, and exits with 1 and `closed: false` if a majority of that crew did not answer.

## Cost

A new state. Scripts that force a close while a majority is down now see status 1.

## Tests

The story `a_source_that_cannot_commit_does_not_say_that_it_serves` found `Serving` without the fix. `a_session_whose_hosts_are_gone_is_saved_closed_by_force_and_not_brought_back_by_their_disks`,
in `crates/cli/tests/operator/recovery.rs`, found `"closed": true`. In the first case, `status` now fails.

## Attacks

The first case was run again, and the bug did not show. An idle session whose followers' disks had failed still said `serving`, until its next input.
`an_idle_source_that_could_not_commit_does_not_say_that_it_serves` failed with "it says that it serves" until that was fixed too.
A tester read the check of an idle source, and ran the case again.
