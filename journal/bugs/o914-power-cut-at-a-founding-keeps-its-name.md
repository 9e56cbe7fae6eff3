Fixed. **O914: A power cut during `create` or `restore` leaves a `lost` session that keeps the name.**

**Promises:** Q83 ("a name left by an interrupted command is taken over after 5 s"), Q99 and saving.md ("a command that is cut short can be repeated"), Q24/Q7 (`lost` with no disk lost).

**Trigger.** The power fails after one founder has synced its log and before the other two have. No disk is harmed, and everything comes back. (The script widens that window with slow syncs.)

The random load also met it when two founders merely restarted between a restore's reservation and its founding, a window of seconds.

**Harm.** The session never started, but `status` says that it "is lost ... because too few of its disks are left", and fails from then on. Repeating the command is refused for good:
"session ... is called `job` already". The operator must close by force a session that is reported as having lost data. Nothing acknowledged is lost.

If the cut falls just later, after the syncs and before the first note, the session stays `unconfirmed` ("no station has a record"), and keeps the name in the same way.

**Cause.** `crates/protocol/src/node/recovery.rs:337`: two founders with nothing count as two empty disks, so the finding is `Lost`, although the one log has no commit and no station has a mark.
`crates/admin/src/names.rs:96` frees a name only if no host holds the session, and `crates/cli/src/commands/session/restore.rs:89` takes only `Restoring` for an earlier attempt.

**Runs.** Each function 3 of 3. The random load met it in 4 runs. The control passed 3 of 3.

Found by the tester who checked clients' records under faults.

## Fix
A `lost` session, or one that waits for want of a mark, gives up its name on the same proof as one that no host holds (O909). A mark that a station took from the founders' disks, for the founding entries alone, is no sign that it ran. What the founders hold is not deleted: it stays listed until `close --force` is given its id.

A fixer later found that `restore` still refused after a cut just before the first note. It looked for copies that could run before it looked for abandoned ones, and now does so afterwards.

## Cost
The repeated command waits 5 s.

## Test
`audit/cases/run power_cut_at_a_founding_keeps_its_name`. Line numbers above are those of `193c9407`.
