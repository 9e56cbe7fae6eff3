Fixed. **R1242: a host deletes acknowledged inputs that a recovery left out, with no save in `left-out`, if the session has been closed since.**

**Promise.** Q28: entries that a recovery left out are saved under `left-out` before a host gives them up, and outlast a close. saving.md says of an accepted loss: "A host whose log is given up first saves it in `left-out`."

**Trigger.** The real crew is switched off, and the operator resumes a former crew's backups with `--accept-loss`. The session is later closed with `--save`, as for a restore. The real crew returns once the closed session has been deleted, over 10 s later.

**Harm.** All three hosts delete the only copies of the acknowledged inputs within seconds. The save lacks them, and the close could not warn of them. Had the hosts returned before the close, they would have made saves that outlast it.
The operator did accept a loss, so only the promised way back is missing. After a rollback that nobody saw, the real crew keeps its data as `disputed`.

**Cause.** `Node::retire` in `node/retirement.rs` calls `set_aside` only if `tombstone.ending.is_none()`.

**Runs.** 4 of 4. The control leaves the close out, and passed 4 of 4.

Found by the tester of records.

## Fix
A host saves a log that an accepted loss has left out before it takes the tombstone of a logged close. A forced close still deletes it, as that command says.

## Cost
Such saves take room until an operator deletes them. A host that cannot make one keeps its log.

## Test
The case failed without the fix.

    audit/cases/run close_deletes_what_was_left_out
