Fixed. **R87: revoking a voter's host left a session that had lost its majority `recovering` for good.** Nothing was lost.

## How it showed
Found by a tester of the commands, on five real hosts.

After a power cut one host was gone, and `session show` advised revoking it. Sessions with that host in their crews then waited for ever, with two whole disks up.
Their own advice was to start an empty host in its place, which a revocation rules out.

## Cause
A recovery waits for every voter's host. Only the census of the other hosts left revoked ones out.

## Fix
A revoked voter counts as an empty disk, with an identity that nobody takes (`Recovery::answer_for_revoked_hosts`). That is what starting an empty host in its place would have done.
It can commit nothing even if it still runs, since a majority of its crew must have given up their identities. The new source's census does not ask it, and the crew replaces it like any lost voter.

It also counts among the two new disks that need an operator, as an empty host would. The re-formed crew lists it (`Finding::Unknown`), so that holds after it has been replaced, and in a further recovery.

## Cost
A session that has lost its majority is now `lost` if one voter is revoked and another's disk is empty, or two are revoked. It used to wait. With one revoked and any other new disk, it needs an operator. What is left can be saved, as before. No format or message changes.

## Tests
`after_a_power_cut` in `audit/cases/configuration/voter_is_revoked.py` failed with "two whole disks of its crew are up, and the session is recovering". So does the story `a_recovery_does_without_a_voter_that_has_been_revoked`.
`but_not_without_another_voters_disk_as_well` shows that one disk is still not enough. The tester's own case now passes.

## Attacks
A tester found that the first fix lost data. A revoked voter was not among the two new disks, so beside one more a former crew served 1 of 31 notes.
`a_revoked_voter_counts_among_the_two_new_disks_whether_or_not_it_has_answered` failed with "inputs were acknowledged". The simulator revokes no hosts.
After the mend that tester's cases pass on real hosts. A session that had once done without a revoked voter then came back with no operator from a plain power cut, from one with an emptied disk, and from one with a second revoked voter. The changed test of findings is as strict.
