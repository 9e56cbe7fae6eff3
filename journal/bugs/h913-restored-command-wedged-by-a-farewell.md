Partly fixed. **H913: an unread `quit` after a restore, or a typo, stops a command for good.** The first is fixed.

## A restored command was stopped for good by an unread `quit` that prints a farewell

Found by the tester of apps and SDKs. A command had an acknowledged `quit` left to read behind a sleep, and was saved and restored. The joining and every input then failed with "the app exited with status 0 after writing: Goodbye".

**Cause:** a restore makes writes block until a client joins. The turn that read `quit` blocked in its write with no timer, so the rest of the line was not run on a duplicate, and the turn was committed.

**Fix:** such a line is run on a duplicate too, which has a client. It fails there, and is dropped.

**Cost:** one copy of the program's memory for a line that is read before any client has joined, and writes.

## One typo in a statement of two lines stops the example solver for good

**Promise:** Q79: a command that exits "fails only that turn". It is kin to H7, whose listed triggers are thousands of turns, chance, or a poll. This needs none of them: only the shipped `apps/solver` and two typed lines.

**Trigger:** no fault. `a` has 8 bits and `b` has 4. The client sends `(assert (= a b` and then `))`.

**Harm:** the first line is committed, and the program exits at whatever could end the statement. All 11 further inputs failed, although the session was resumed at each suspension. A command cannot be upgraded, and a restore has the same state, so all that was declared and asserted is out of reach. On one line, the same mistake fails only that input (the control).

**Cause:** a failed turn goes back only to the program's last read (crates/membrane/src/command/mod.rs:32-42). The rehearsal stops once the program asks for more (crates/membrane/src/wasm/rehearsal.rs:76 and 92), so nothing sees that the first line has doomed it.

**Runs:** 2 of 2 for each form. The control passed 2 of 2. Also seen once by hand, under `statite dev`.

**Why no host can fix it:** after `(assert (= a b` and after `(assert (= a a`, a host sees the same: the program has read a line and asks for more. It must acknowledge the line, or a client that waits for that would never send the rest.
When the next line fails, only the program's own grammar says whether any other could succeed. Going back a line would lose an acknowledged input wherever the mistake was in the second, and staying is this bug, which loses nothing.
The solver is its publishers' build, so it cannot be changed to survive the error. This form is therefore a limit of the fault model.

**Looked at again, by another model, which built nothing.** Each way out that needs no operator breaks another promise:

| Option | What breaks |
|---|---|
| Go back over earlier lines that printed nothing | `(declare-const …)` prints nothing either, so a later typo would take acknowledged declarations with it |
| Acknowledge a line only once the program has printed something | A client that waits for each acknowledgement never sends the second line |
| Try likely endings on a duplicate before taking a line | That is the program's grammar, which a host does not have |
| Start the program afresh after it exits | Everything that it was told is lost |

The same holds for what is left of [H7](h7-command-wedged.md).

**A remedy, not built:** give the operator a way back: `session restore --before-input N`, or `--before ENTRY`, from a save whose log reaches that far. The script would then need that step. At least, list it in commands.md and H7, and advise one whole statement for each input.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run restored_command_wedged_by_a_farewell command_wedged_by_half_a_statement`. Line numbers above are those of `193c9407`.
