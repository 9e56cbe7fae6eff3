Fixed. **O1580: a cluster file with CRLF, or without its last line end, passes for edited: a terminal ignores it and says that it has reloaded it.**

- **Promise.** After `retire`, give terminals the new cluster file and send SIGHUP (changing-a-cluster.md).
- **Trigger.** An editor, Git or a template changes the file's line ends.
- **Harm.** The terminal logs "reloaded the cluster file", with no warning, and keeps the version from before the retirement. Stations run the same code, and a host warns. On the operator's machine, `pull` and `authority add` speak of edits where `diff` finds none. The advised `apply` succeeds and does not help. `pull --force` does.
- **Cause.** `Configuration::load` takes the file as unsigned, and `Configuration::reload` then returns what it had. `reload_on_sighup` in `terminal.rs` does not check for that. An `apply` with no changes does not write the file again.
- **Runs.** Case `line_ends_pass_for_edits` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
The cluster file is read with plain line ends, and its signed part with exactly one at its end. A terminal or station also warns when it ignores a file that really has been edited.

## Cost
None.

## Test
`audit/cases/run O1580`, which failed without the fix.
