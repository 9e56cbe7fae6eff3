Fixed. **O1234: a restore that is repeated just after a power cut can leave its earlier attempt undeleted, or be refused.**

Found by a fixer, for whom `a_restore_that_was_cut_short_can_be_repeated_after_a_power_cut` failed once in 222 runs under load.

## Cause
By reading: `restore` knows an earlier attempt by its state, `restoring`. During a recovery the attempt waits for its stations, is `restoring` while it listens for objections, and then waits for the stations again, for their grants.
A look during either wait took it for a session that had started. The command was then refused, or deleted its own new session, or left both with one name.

## Fix
All three looks treat an attempt that is being recovered as not known yet. The first waits for it within `--wait`, and the last for 5 s.

## Cost
While a station or a founder is silent, the command is refused only once its wait is over.

## Test
`audit/cases/run O1234` holds the attempt in the first wait. The second lasts for one round trip, and no test aims at it.
