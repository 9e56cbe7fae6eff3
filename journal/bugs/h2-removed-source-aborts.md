Fixed. **H2: one lost source could abort a second host.** A source whose own sync committed its removal went on to log its last batch, and the host aborted with all of its sessions.

## How it showed
The source dies during a swap of voters, and the voter that is being removed wins the election and completes the swap. If its disk is slower than
the round trip, its own sync commits its removal. A batch's report in the same round of the live thread then met "only a leader appends new entries".

## Cause
Raft steps down as it applies the removal. A replica drops its `Source` after each message, tick and poll, but did not after a sync.
The simulator polled after almost every input, so no report ever came between the sync and the poll.

## Fix
`Replica::on_synced` drops the `Source` too.

## Cost
None.

## Tests
`a_source_whose_own_sync_commits_its_removal_survives_the_report_of_its_last_batch`, a story, is the first case. It panics without the fix, and passes with it.

## Attacks
None yet.
