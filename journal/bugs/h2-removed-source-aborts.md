Fixed. **H2: one lost source could abort a second host.** A source whose own sync committed its removal went on to log its last batch, and the host aborted with all of its sessions.

## How it showed
Found by the independent review of `171906a`.

The source dies during a swap of voters, and the voter that is being removed wins the election and completes the swap. If its disk is slower than
the round trip, its own sync commits its removal. A batch's report in the same round of the live thread then met "only a leader appends new entries".

## Cause
Raft steps down as it applies the removal. A replica drops its `Source` after each message, tick and poll, but did not after a sync.
The simulator polled after almost every input, so no report ever came between the sync and the poll.

## Fix
`Replica::on_synced` drops the `Source` too.

The protocol's other assertions were read for the same mistake. Those on leading, in `propose` and in the fence, are reached only from a poll or from a `Source`, and
every input that moves Raft on is now followed by that check. In `statite sim --harsh`, hosts take all that arrives in up to 4 ms between two polls, and their disks differ in speed.
No host aborted in 12,000 such seeds.

## Cost
None.

## Tests
`a_source_whose_own_sync_commits_its_removal_survives_the_report_of_its_last_batch`, a story, is the first case. It panics without the fix, and passes with it.

The simulator does not find this bug by itself. With the fix taken out, 3,000 harsh seeds aborted no host, although some of them lose the source in the middle of a swap. Only the story guards it.

## Attacks
No host aborted in 3,000 more harsh seeds, from 770000. The entries that a source now logs while a batch runs were read for the same mistake: they are proposed only from a poll, after a check that it leads.
