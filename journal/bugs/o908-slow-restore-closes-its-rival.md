Fixed. **O908: A slow `session restore` ends, for good, the session that a rival restore made.**

**Promise.** Q83 (a name has one open session even if commands race), Q99, Q7; life-cycle.md: a session "ends only when an operator closes it"; saving.md: "of several commands that race, one succeeds".

**Trigger.** No flag, and no fault is needed (my random run met it with a 7 s pause of the command alone). Two restores use one name and one state. One is held up between its survey of hosts and its reading of the stations.
The other succeeds; its session acknowledges inputs, and is suspended when the app fails. The slow one goes on.

**Harm.** It exits with 0 too, although the name is taken, and records the rival's session as closed at the stations. That session (23 acknowledged inputs, never saved) becomes `disputed` "because it has been closed, and these disks are from before that", which is false.
Its client is ended as `discarded`, and `resume` is refused for ever. The data stays on the hosts, and can still be saved.

**Cause.** `crates/cli/src/commands/session/restore.rs:94`: `silent_namesakes` takes every same-origin session that stations list and the *earlier* survey lacks for a silent one. It is let through the name check,
and line 143 records `End::Closed` for it without looking whether it is held or has run.

**Runs.** 4 of 4, and once in a random run. Control: 0 of 4.

Found by the tester of the operator's tools.

## Fix
A restore closes a silent or missing namesake only with `--original-will-never-run`. Otherwise the name is taken. Hosts are asked again before a session is called unheld (O913). After founding its copy, a restore also gives way to a namesake with the same state that has started meanwhile.

By reading, a restore that is paused between that last look and its takeover, while its rival starts and is suspended, still takes the state from the rival under the same name. It closes nothing.

## Cost
A `missing` namesake must be closed by force, or vouched for, before its name is used again.

## Test
`audit/cases/run slow_restore_closes_its_rival`. Line numbers above are those of `193c9407`.
