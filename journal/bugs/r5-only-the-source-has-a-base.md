Fixed. **R5: inputs were acknowledged while only the source had a base.** Two followers came back empty and voted again at once, and the loss of the source then lost everything.

## How it showed
Found by the independent review of `171906a`.

Three hosts, 256 MiB of state and links of 180 Mbit/s. Each follower in turn was emptied and restarted. Inputs went on being acknowledged while both bases were on their way.

## Cause
An acknowledgement needed only a commit, and a commit needs two logs. A log is of no use without a base to replay it on, and the bundles that they name.

## Fix
A source advances its ledger, and so acknowledges, delivers and calls, only as far as two voters on different hosts can each rebuild the session (`member/redundancy.rs`).

- Every answer to an append or a heartbeat says whether the follower has a trusted base that its readable log continues from, and its bundles. The claim lapses after 350 ms of silence.
  So a base that is distrusted, is behind damage, or could not be stored stops counting at once, and creation, restoring and recovery need no rule of their own.
- A member notes in its metadata when its log begins afresh or gains an upgrade. It does not count until it has prepared that bundle, or a copy has passed that entry.
- A fence says the same of the old source, so the successor still emits on arrival.
- Followers apply whatever is committed, so a new source's ledger may be too new. It emits nothing until two disks have reached that.
- Raft's commit is unchanged. A voter without a base must still vote, or the crew could not change and it could get no base.
- A close by force does not wait, since it may be the only way to free a full disk.

A voter that has no base, and has come no nearer to one for 30 s, is replaced if another host is in range.

Damage that nobody has read yet still counts as a sound disk. That is R19.

## Cost
After one lost disk, acknowledgements wait for the voter that has a base, even if the other is nearer. After a second, clients are refused as `unreachable` until a base has arrived,
and the session shows as `stalled`. Raft's messages and a replica's metadata each have a new field.

## Tests
Stories in `redundancy.rs`. Without the fix, each of these printed "inputs were acknowledged": `nothing_is_acknowledged_while_only_the_source_has_a_base`,
`an_entry_that_a_voter_without_a_base_has_committed_waits_for_the_other_voters_disk`, `nor_does_a_new_source_acknowledge_what_only_its_own_disk_can_rebuild` and
`a_voter_that_lacks_an_upgrades_bundle_is_not_the_second_disk`. `a_session_with_one_base_left_can_still_be_closed_by_force` guards the exception.

The simulator now checks every acknowledgement against the disks' bases. Without the fix, about 300 of 3,000 harsh seeds failed, with "acknowledges what 1 disks can rebuild".
The first case, `audit/cases/run R5`, now acknowledges nothing once the second follower is emptied.

Two tests had demanded the bug, and were changed. `a_lost_voter_is_replaced_before_its_replacement_has_a_base` expected service from a source and a voter without a base. It now expects commits and
no acknowledgement, and then service once the base has come. `an_upgrade_mends_a_suspended_session…` asked for an answer while the only follower had neither base nor bundle. It now asks before it
kills the other follower, and waits until the first has that entry.

## Attacks
The fix brought in a hang. Two voters whose fetches always failed went on answering, so neither was replaced, and nothing was ever acknowledged again although hosts were free. Such a voter is now replaced after 30 s.
`voters_that_can_get_no_base_are_replaced_by_hosts_that_can` waited in vain without that change, which has not been attacked in turn. A base that is only queued for so long costs a second one.

With one base left, a move was asked for and the source and a follower were restarted. No acknowledgement, output or effect left until a second base came. A voter that had the bundle of the second of two upgrades,
and not of the first, did not count. Both are now stories. By reading, a copy that passes two upgrades by a delta sync counts until it has saved its next base, although its disk may lack the first bundle. That was not reproduced.

Of 3,000 harsh seeds from 770000, none acknowledged too early. Seed 770649 failed otherwise, in a recovery with three damaged disks. The two changed tests were read against the old ones, and demand no less but for the bug.
The first script acknowledged nothing while a base was missing.
