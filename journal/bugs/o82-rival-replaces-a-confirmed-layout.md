Fixed. **O82: another operator's version could replace a sky or addresses that `apply` had confirmed.** Both commands exited with 0.

## How it showed
Found by a tester of the fix of [O64](o64-apply-undoes-a-rivals-change.md). One operator revoked a credential while two of four hosts were up, and another added a site while the other two were.
Once all were up, the site was gone whenever the revocation had the higher hash or number. Three more forms were found by reading:

1. One operator added a site on two hosts, and then revoked something on the other two. The revocation took the site for a change that no host had, and signed it away.
2. With every host up, an `apply` was held up after its checks while another was confirmed. It then won by its hash.
3. An `apply` reached no host, and was repeated after another operator's had been confirmed under the same number.

## Cause
Nobody hands out version numbers, and the higher number or hash won. A version did not say whether it changed the sky and addresses, its *layout*, or only carried them along. Hosts took whatever they were given.

## Fix
- A version that carries a layout along names the version that it is from, in a comment that is signed with the rest (`cluster/src/layout_origin.rs`). The layout of the latest origin is in force, whichever version is the newest. So no revocation and no change of keys replaces a later layout.
- While hosts are silent, a revocation delivers a later layout that the operator's file has. It signs the hosts' layout over it only if all answer and none has it, or if theirs is another change with the same number.
- If that layout could strand a session, the revocation neither delivers it nor signs over it. It is made on the hosts' own version, so the layout comes into force if a silent host has it, and otherwise never.
- `apply` names the layout that it was checked against, and a host that has taken another change of that declines (`Call::ChangeLayout`). If all do, nothing is changed, and the operator's file is as it was.
- A change of layout takes two rounds, as in Paxos. A majority of the hosts first reserves its number on disk (`Call::ReserveLayout`), and only then is it saved and sent. It is confirmed once a majority has taken it, and a host declines it if it has reserved a later one.
  Counting the takers alone would not do: a change that few had taken could spread, and replace one that a majority had confirmed. A repeated `apply` needs that majority too.
- While a key is being replaced, a revocation sets a layout aside as at other times. If the answering hosts also lack the file's keys, it is refused.
- `retire` drops whatever only the old key has signed, so it needs a majority to answer, even with `--force`. This form was found by reading.
- A tester then had a layout confirmed while `retire` was waiting for a silent host, and it was dropped. [S2](s2-retired-key-after-empty-disk.md) has that fix, its tests and its limit.

Merging rival layouts instead would put one in force that nobody has checked for stranded sessions.

### Changes of the hosts, and `--without-majority`

The majority was of the hosts in the layout being replaced, and nothing recorded whether that one was confirmed. After an `apply` that removed hosts had lost its majority between its rounds, the few that took it could be a majority of those that it kept. Each side could then confirm a change.

- A version names the hosts of every layout back to the last that was known to be confirmed, and a change needs a majority of each set (`cluster/src/quorum.rs`). Only the differences are written, with the removed hosts' addresses, so 1,600 hosts cost one short line.
- After a change of the hosts, a third round records on them that it was confirmed. One host's record is enough, and a lost one only makes the former hosts count until the next `apply`. Signing a further version for this would have spread by gossip, but made every other copy of the file out of date twice.
- Why that is enough: take a confirmed layout C and a later one X, each with its last ancestor that was known to be confirmed. The later of those two ancestors is in both chains, so one of its hosts both took C and reserved X. It declines whichever came second, unless X was made from C.
- Exiting with 1 was not enough for `--without-majority`: its version still replaced a confirmed one by having a higher number. Such a change now keeps the rank of the last reserved layout, and its own number only breaks ties. An `apply` with a majority signs it again.
- `apply` exits with 0 only if the layout in force is confirmed. It used to succeed whenever its version merely carried an unconfirmed layout along.
- Any refusal counted as a reservation, for the sake of earlier builds. "The host is busy" is a refusal too. That rule is gone.

A cluster that has lost half of its hosts cannot tell that from a partition, so it confirms nothing until it has replaced its key with `retire --without-majority`. That shuts the others out, and says that it drops what only they have.

**Noticed and left alone:** a host that has lost its disk counts towards a majority at once. Suppose hosts 0 and 1 of three confirm a change, 1 loses its disk, 0 falls silent before 2 has heard, and another operator has the older file. What 1, 2 and that operator see is just what they would see if 0 had died before any change.
Refusing both would stop every new cluster that has one host down. This has no test.

## Cost
One line in a signed file, and one call of an operator's. Earlier builds read the line as a comment, and are given the change without the condition. They follow the newest version's layout until the next `apply`, and a revocation that they have signed counts as a change of layout.
An `apply` that reached no host can be put in force by its operator's next revocation, if a host is silent then and it strands no session. So can the old layout in a revocation that an earlier build signed while no host answered. A layout that is set aside leaves the operator's file, until `pull` brings it back. `made_on_other_hosts` now runs all of its 20 rounds, which takes over three minutes, mostly idle.

With half of the hosts silent, a change of layout or a forced retirement needs a flag, and an `apply` with no changes exits with 1. Hosts that have been added and not started count as silent.
So do hosts that are `away`. On a train or written passes that keep half of the hosts out of reach, the flag is therefore always needed, and the majority protects nothing. Leaving those out would let two operators count different hosts at different times. In orbit no host is ever `away`. An `apply` that is abandoned uses up a version number.
There are two small files, `reserved-layout` and `notices`. Every command asks the hosts that took its change what else they have, which is one more round. One kind of revocation is refused.

## Tests
In `audit/cases/configuration/revocation_undoes_a_layout.py`, `made_on_other_hosts`, `with_a_higher_number_and_then_applied`, `made_by_the_same_operator` and `overlapping_applies` each failed without the fix.
`a_version_that_reached_no_host_does_not_replace_another_with_its_number` has the third form, and `a_version_that_only_carries_a_layout_does_not_replace_a_later_one` the rule.

So did `applies_on_other_hosts`, `made_after_such_a_change_while_a_key_is_replaced`, `made_after_such_a_change_and_a_new_key_that_the_hosts_lack` and `a_key_is_retired_through_a_host_that_lacks_the_change`, in the same file.
`half_of_the_hosts_take_a_layout_only_with_a_flag_and_only_a_majority_confirms_it` has the flag. `a_change_that_was_held_up_before_it_was_sent_cannot_replace_one_that_was_confirmed_meanwhile` and
`hosts_decline_a_layout_that_a_reserved_one_could_replace_and_apply_then_signs_it_again` fail if hosts forget what they have reserved.
The cases that apply through two hosts of four now give `--without-majority` in their set-up, as does O44's, which retires a key with no host up. Their demands are the same.

`applies_after_a_removal_of_hosts_that_few_have` and `changes_without_a_majority_that_have_higher_numbers` fail at `bf8c219`. `a_removed_host_counts_until_its_removal_is_confirmed_and_can_help_to_confirm_it` stops an `apply` between its rounds, with no flag.
`removed_hosts_stop_counting_once_that_is_confirmed` and `hosts_that_are_lost_for_good_stop_counting_once_the_key_is_replaced` show that former hosts do not count for ever.

## Attacks
A tester of the build before this fix found two more routes from unsent revocations: `apply` with the cluster file named by another path, and with an edited copy of it. Both of those cases pass with it.
Its author applied, revoked and pulled in turn with this build's commands and the earlier one's, against hosts of each build, and every host ended up current.

A tester found two holes. With a host silent, a revocation delivered a layout without the check for stranded sessions, which this fix had brought in (`a_revocation_strands_no_session_although_a_silent_host_could_have_its_files_version`).
And the third form remained if the repeated `apply` named a file, which its test now does too. Both tests failed before.
The fix of the first hole let a revocation undo a confirmed layout that seemed to strand a session, as reading showed. `made_after_a_change_that_seems_to_strand_sessions` failed before that was mended.
Twenty-five races of two `apply`s and a revocation, a rival layout through a change of keys, and hosts of two builds held. The changed tests are as strict as before.
Another applied a draft over a revocation that had reached no host, and after an `apply` that no host had answered, with and without a silent host. Nothing was lost. The test that now also names a file is stricter than before.
A tester set aside a layout whose version was up to three numbers further on, and then revoked a host or added a key. The layout and every revocation were in force once the silent hosts returned, and an edit of the file that lacked the layout did not undo it.
The author of the majority ran `overlapping_applies` and `applies_on_other_hosts` with this build's commands and the earlier one's hosts. By reading, the holder of a leaked key could have reserved the last number under a key of their own, and so outlasted its retirement. A reservation now counts only under the authority that was in force when it was made.
Another tester wrote passes for 16 hosts, of which the 7 within reach were up. `status` was content, and `apply` was refused, where the earlier build took it. It worked with the flag, and the refusal now names that case.
Twelve `apply`s were killed as soon as a host had saved their reservation, ten of them before their change was in force. Another operator's next `apply` was confirmed each time, and repeating the killed one undid nothing.
The cases whose set-up gained the flag, and O44's, were read and demand what they did before.
`half_of_the_hosts_confirm_a_layout_only_with_a_flag` failed in a build that took any number of hosts for a majority.
