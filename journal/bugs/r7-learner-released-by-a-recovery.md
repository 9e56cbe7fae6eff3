Fixed. **R7: a recovery had the only copy of acknowledged inputs deleted.** It released a learner that held more than the voters' old disks.

## How it showed
Found by the independent review of `171906a`.

A story, and 93 of 6,000 disaster seeds once the simulator looked for it. With older logs and current bases, the members also deleted their newer bases.

## Cause
A host was judged by the last change of crew that it knew to be committed, and not by its log. A base that the log did not contain counted as obsolete.

## Fix
The host itself judges a release, an invitation or a welcome, at the moment when it would delete, by the end of its log and by its bases (`node/holdings.rs`). A base from beyond a recovered log is kept.
Both last until an operator accepts the loss, which `session resume --accept-loss` now does for a serving session too.

The simulator's new check then found three more ways. A host discarded a log that it could not continue, to join a crew in which no voter had a base; it now stays out. A source that jumped past the term of a lost
history took that history's base for its own. A member whose log was restarted deleted its old base when no newer one could be had (`an_old_base_is_kept_while_no_newer_one_can_be_had`).

A host cannot know whether such an entry was committed, so it does not stop the confirmation. That is left to [R19](r19-unseen-rollback.md).

## Cost
After a plain power cut, a host can hold an entry or a base that was never committed and that no voter has. It keeps the session's data until an operator accepts the loss or closes the session, and with such an entry
it stays out of the crew. That happened in 13 of 4,000 simulator seeds, all with overlapping faults. The simulator's demand that former members be released now excuses exactly those hosts.

## Tests
`a_disputed_recovery_leaves_a_learners_later_entries_alone`, which was the first case, and `a_recovery_keeps_bases_that_are_newer_than_its_log_until_an_operator_accepts_the_loss`. The model finds the deletion under the old rule.
The simulator checks each deletion, however many disks are damaged (`keeping_last_copies`). It excuses a release that was right when it was sent.

## Attacks
A learner that had restarted had forgotten every commit, so a client that was away confirmed a log without them. Members now write down their commit twice a second, and such a learner stops the recovery:
`a_learner_remembers_across_a_restart_that_more_was_committed`. That fix has not been attacked in turn.

One of 26,000 fresh harsh seeds, 822927 at the time, still reported a deletion. A host with an old disk gave up its log to join a recovery whose only base was on a disk that was emptied just then. Three disks were
damaged, and what it gave up was too old to carry on from. That is [R24](r24-old-state-given-up-before-the-new.md).
