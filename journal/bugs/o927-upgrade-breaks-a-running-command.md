Open. **O927: The upgrade changes WASI under running commands, and CHANGELOG.md does not say so.**

**Promise.** Q130, Q78; CHANGELOG.md's table of changes that can break a program has no such row.

**Trigger.** A command that serves under bf8c219, and the documented upgrade. No fault.
1. It calls `poll` on standard output with `POLLIN | POLLOUT`, which is valid POSIX. The descriptor is open; commands.md gives `EBADF` only for one that is not.
2. It wraps descriptor 1 in a stream and closes that after each answer. That is sloppy, but bf8c219 ignored the close.

**Harm.** 1: the call now fails, so this program fails every input and the session is suspended. 2: inputs are still acknowledged, the session shows as `serving`, and no output comes again.
A command has no export, so `session upgrade` cannot carry its state into a mended build (by reading; not tried).

**Cause.** `Revision::Descriptors` protects only the replay of old turns: `Tape::has` is always true while recording (`crates/membrane/src/tape.rs:183`). See `calls/wasi/poll.rs:88` and `calls/wasi/files.rs:229`.

**Runs.** 4 of 4 for each. Control: 0 of 4.

**Fix to try.** Keep the earlier rules for sessions that began under them (a flag in the converted header). At least let a poll fail only for a descriptor that is not open, and list the change.

Found by the tester of the operator's tools.

## Test
`audit/cases/run upgrade_breaks_a_running_command`. Line numbers above are those of `193c9407`.
