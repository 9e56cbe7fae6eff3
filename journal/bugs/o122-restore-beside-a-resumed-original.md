Fixed. **O122: an original that was resumed from backups, after it was closed and restored, served beside its copy.**

## How it showed
Found by a tester of the fix of [R83](r83-given-up-close-ends-clients.md), in builds from before that too. A session was closed with a save, and restored on three other hosts. While those were frozen, the first three were put back and a loss was accepted, with a warning that the session might run twice.
Once all were up, both served, and `status` said nothing of it. With the copy closed and the original's hosts frozen, a restore of the copy's save exited with 0, and said that the original had acknowledged nothing since. With them up it was rightly refused.

## Cause
By reading: the old disks know of no later owner, so the original resumes as the first. The search for the owner starts at the newest, which is the closed copy, and never asks about the original.

## First fix
A crew with a waiver takes a census every 5 s. Its source now asks each host that answers for the newest owner of the state, and reads that from a tombstone of its own close too (`node/owner.rs`).
If another session has a later epoch, the source logs that owner, and so runs no more turns and calls the service no more. It is shown as `disputed`, its clients are told that it is suspended, and all that it has acknowledged is kept.
`session resume --accept-loss` then takes the state back in the usual way, so it is refused while the copy runs, and the copy's tombstones name the original.

**That left open:** the time until then, which is for good if only hosts over another site or in another cell know of the copy. Take two histories:

1. A session is closed and restored on hosts that fall silent. Its first hosts are put back to before the close.
2. The session is never closed. The same hosts fall silent, and the first are put back in the same way.

The hosts that answer are the same in both, so whatever keeps the original from serving in the first does so in the second. Refusing in both would leave no way to resume while any host is dead, and that is what `--accept-loss` is for. It says that the session may run twice.
The later restore is alike: the copy's hosts cannot tell a resumed original whose hosts are silent from one that stayed closed. Refusing both would need the flag whenever a last voter of any earlier owner is silent or gone, in every later generation. That was not built.

Nor does a session stop that is restored from the original in that time. It has no waiver, so it never asks, and it has the same epoch as the copy. Both serve for good, and `status` says nothing of it. No fix has been tried for that.

## Cost
Two messages between hosts, which an earlier build drops as malformed. A session with a waiver sends one to each host of its census every 5 s.
A session with a waiver that was started with `--original-will-never-run` or `--copy-will-never-run` stops too if a host returns with a later epoch than its own, even that of a closed copy, until an operator resumes it. So does one with a waiver, however old, that an operator gave up for dead with such a flag, even if that copy has been closed since.
`session save` of a session that has stopped like this takes 10 s longer. By reading, it waits for the hosts to remember the save, while the source keeps logging it.
An earlier build shows a session that has stopped like this as `restoring`, and its clients say that the app failed.

## Tests
In `audit/cases/saves/restore_beside_a_resumed_original.py`, `while_its_hosts_are_silent` is the finder's case with the copy closed. It needed the original to go on serving, and demanded that the restore fail. It now demands that they do not both happen, and that an original whose state was restored is `disputed`. A tester checked that change, added the second demand, and put the time that the original has to stop back from 30 s to the first case's 12 s.
`beside_a_copy_that_runs` is the finder's first case, and goes on to take the state back. Both failed without the fix.

These still failed: `before_its_hosts_have_reached_the_copys` and `restored_again_before_then`.

## Attacks
`beside_a_copy_that_runs` tries to resume the stopped original beside its copy, and to restore the copy's save beside the resumed original. Both are refused, and the original has all of its notes.
By reading, a stopped copy would have been shown as `restoring`, and a restore under its name would have deleted it as an earlier attempt. That is why it is `disputed`.
A tester tried to have the rule stop the owner, and could not. A third restore, from the first save, was given a waiver after a power cut and served on when the silent hosts returned. So did an original that had taken the state back, also after another power cut.
An original with a waiver did stop when it had been frozen and a copy had been restored with `--original-will-never-run` and closed. `resume --accept-loss` brought it back with its note.
An original that was taking inputs stopped within a second of the thaw, and another 2 s after the copy's hosts were restarted. The first stayed stopped through a power cut, and once resumed had each note exactly once. A stopped one was closed with `--save`, and its restore had every note and named the copy.
Closing and restoring the original before the thaw left two sessions serving, which is `restored_again_before_then`. An app that makes effects from a timer made no more while it was stopped, and went on once resumed. Hosts of an earlier build were not tried.

## With stations
The [stations](../endings-at-stations.md) tell those two histories apart. They have the close, so the backups are never confirmed. If the original was only suspended they have the later owner, which its source logs before it runs a turn.
A restore reads the newest owner from every site's stations, and records the next at all of both sites'. An original that an operator wrongly vouched for is shut out too.

The cases above resumed a closed session, so they now demand that this is refused, and that the backups can be restored as a new session once the copy has stopped.
`audit/cases/closing/stations_keep_endings.py` has a suspended original with its copy at another site, and one that was vouched for. The story is `accepting_a_loss_does_not_undo_a_change_of_owner`.

## Without stations
The command [refuses while silent hosts could hide this](../silence-without-stations.md). The case is `site_without_stations:an_original_is_not_resumed_beside_its_silent_copy`.
