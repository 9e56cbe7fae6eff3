Open, and fixed in part. **O82: another operator's version could replace a sky or addresses that `apply` had confirmed.** Both commands exited with 0. It still can if both are `apply`s, and the second reaches a host that has not heard of the first. While a key is being replaced, a revocation can too.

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

**Still open:** two `apply`s whose hosts are cut off from each other are both confirmed, and one layout is lost when they meet. The hosts that answer cannot tell silent hosts that are down from those that another operator is changing.
To refuse in both cases, `apply` would have to need a majority of all hosts. A cluster that had lost half of its hosts could then never remove them or add others, and this bug's own first case applies with two hosts of four. That has not been built.
Merging the two would put a layout in force that nobody has checked for stranded sessions.

While a key is being replaced, a revocation through hosts that lack a confirmed layout still signs theirs over it if it seems to strand a session. Any removal of a site seems to, once two hosts are silent.
The version that would be set aside may be the one that adds or retires a key, and carrying that over to the hosts' version has not been built.

## Cost
One line in a signed file, and one call of an operator's. Earlier builds read the line as a comment, and are given the change without the condition. They follow the newest version's layout until the next `apply`, and a revocation that they have signed counts as a change of layout.
An `apply` that reached no host can be put in force by its operator's next revocation, if a host is silent then and it strands no session. So can the old layout in a revocation that an earlier build signed while no host answered. A layout that is set aside leaves the operator's file, until `pull` brings it back. `made_on_other_hosts` now runs all of its 20 rounds, which takes over three minutes, mostly idle.

## Tests
In `audit/cases/revocation_undoes_a_layout.py`, `made_on_other_hosts`, `with_a_higher_number_and_then_applied`, `made_by_the_same_operator` and `overlapping_applies` each failed without the fix.
`a_version_that_reached_no_host_does_not_replace_another_with_its_number` has the third form, and `a_version_that_only_carries_a_layout_does_not_replace_a_later_one` the rule.

Expected to fail: `applies_on_other_hosts` and `made_after_such_a_change_while_a_key_is_replaced`, in the same file.

## Attacks
A tester of the build before this fix found two more routes from unsent revocations: `apply` with the cluster file named by another path, and with an edited copy of it. Both of those cases pass with it.
Its author applied, revoked and pulled in turn with this build's commands and the earlier one's, against hosts of each build, and every host ended up current.

A tester found two holes. With a host silent, a revocation delivered a layout without the check for stranded sessions, which this fix had brought in (`a_revocation_strands_no_session_although_a_silent_host_could_have_its_files_version`).
And the third form remained if the repeated `apply` named a file, which its test now does too. Both tests failed before.
The fix of the first hole let a revocation undo a confirmed layout that seemed to strand a session, as reading showed. `made_after_a_change_that_seems_to_strand_sessions` failed before that was mended.
Twenty-five races of two `apply`s and a revocation, a rival layout through a change of keys, and hosts of two builds held. The changed tests are as strict as before.
Another applied a draft over a revocation that had reached no host, and after an `apply` that no host had answered, with and without a silent host. Nothing was lost. The test that now also names a file is stricter than before.
A tester set aside a layout whose version was up to three numbers further on, and then revoked a host or added a key. The layout and every revocation were in force once the silent hosts returned, and an edit of the file that lacked the layout did not undo it.
