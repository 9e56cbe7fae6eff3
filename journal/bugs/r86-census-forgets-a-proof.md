Fixed. **R86: a recovery that had been shown that the session went on forgot it when that disk was replaced.** It confirmed itself 10 s later, with no operator, and served without acknowledged inputs.

## How it showed
Found by a tester of the clients, on five real hosts.

Hosts 0 to 2 were backed up, and the session moved to hosts 0, 1 and 3 and took 30 notes. The backups were put back, and host 3 answered the census, so the session waited for an operator.
Host 3 then restarted with an empty disk, and the session served 1 of its 31 notes.

## Cause
`Rivals::found_by` went by each host's last answer, and one new disk only costs a wait. A client's or the service's objection was logged, and a host's was not.

## Fix
A source keeps each proof: a commit that the log lacks, a close, or a base that no log expected. It logs the host in the crew (`census/findings.rs`), so the proof also outlasts a change of source and another recovery.
Only an operator's `--accept-loss` ends the wait, and the confirmation drops the entry. A rival recovery and a copy that is loading are no proof, and count only while they are shown.

A proof is still lost if its disk and the source both fail before it has been logged. So is one that stops a confirmed crew, if its disk fails before the next census. What is left then is as in [R26](r26-former-crew-confirmed-without-the-later-disks.md).

## Cost
One more change of crew in such a recovery. No type changes: the entry is in the crew's list of gaps, beside the waivers, and an earlier build passes over it.

## Tests
`a_proof_that_the_session_went_on_outlasts_the_disk_that_showed_it` failed with "the former crew serves". It also changes the source, and cuts the power.
`disks_that_are_replaced_after_they_have_shown_a_later_crew_still_count_as_new` still demands a wait for an operator, whose reason is now the proof.

## Attacks
Its author ran fresh simulator seeds, plain and harsh.
A tester revoked the host with the proof, cut the power and emptied a voter, and the session still waited for an operator. The proof held up neither a later recovery nor the real crew once its disks were put back, and 18 power cuts under load brought no false one. The changed test is as strict: it still demands a wait for an operator.
