Fixed. **O1416: `cluster revoke` exits with 2, which means "Nothing was changed", although the revocation is in force.**

**Promise.** Exit status 2 of `apply` and `revoke` is "Refused. Nothing was changed" (changing-a-cluster.md, Q108).

**Trigger.** The command's output goes to a log on a full disk, as with `>>log 2>&1`.

**Harm.** A script takes a host for unrevoked, and it is revoked for good. The explanation goes to the same full disk. `session create` and `session close` exit with 2 there as well.

**Cause.** H1186's fix in `cli/src/main.rs` turns any status into `COULD_NOT_RUN` after the command has run. The documents do not mention it.

**Runs.** 2 of 2. It is new: `662efd6b` passed in 3 of 3. The control always passed.

Found by the tester of stations and commands.

## Fix
A command that has run, and whose output was lost, exits with 1.

## Cost
None.

## Test
The case failed without the fix.

    audit/cases/run change_in_force_exits_with_2
