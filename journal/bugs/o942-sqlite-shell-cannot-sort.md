Open. **O942: The example SQLite shell cannot sort 3 MB, and rolls back the open transaction when it tries.**

**Promise:** Q78, for the README's own example. The native `sqlite3` answers the same script.

**Trigger:** no fault. `apps/sqlite-shell` has 256 MiB. With a table of 3 MB, send any `GROUP BY`, `ORDER BY`, `DISTINCT`, `CREATE INDEX`, temporary table or `VACUUM`.

**Harm:** "disk I/O error (10)". SQLite then rolls back the open transaction, so a mere `SELECT` discards acknowledged inserts: 30,000 rows become 0. The client does see the error.

**Cause:** SQLite spills to a temporary file past 2 MB, and no file can be written. apps/sqlite-shell/build.sh:10-13 lacks `-DSQLITE_TEMP_STORE=3`. `logbook` sets the pragma, and so does the control.

**Runs:** 2 of 2 for each form. The control passed 2 of 2. Also seen once by hand, under `statite dev`.

**Fix to try:** add that option, and mention temporary files in commands.md.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run sqlite_shell_cannot_sort`. Line numbers above are those of `193c9407`.
