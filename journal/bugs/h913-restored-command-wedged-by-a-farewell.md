Open. **H913: A restored command is stopped for good by an unread `quit` that prints a farewell.**

## A restored command is stopped for good by an unread `quit` that prints a farewell

**Promise:** Q79: "a line that fails in a later turn is dropped, and `resume` goes on with the next", so that quitting "cannot discard a database". It is kin to H7, but has none of its listed triggers: the line exits at once, and every time.

**Trigger:** no fault. A command has an acknowledged `quit` left to read, behind a sleep. It prints "Goodbye" as it exits. The operator runs `session close --save` and `session restore`, and the sleep ends before a client has joined with its new token.

**Harm:** the joining and every input then fail with "the app exited with status 0 after writing: Goodbye", here 8 inputs through 3 resumptions. The original is closed, and a command cannot be upgraded. By reading, another restore helps only if a client joins before the sleep ends. Without the restore, the line is dropped and the program goes on (the control).

**Cause:** a restore makes writes block until a client joins (crates/membrane/src/wasm.rs:160). The turn that reads `quit` blocks in its write with no timer, so it is not rehearsed (crates/membrane/src/wasm/rehearsal.rs:92) and is committed.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** also rehearse a line that is blocked for want of a client, on a duplicate that has one. Or read no left-over line until a client has joined.

Found by the tester of apps and SDKs.

## One typo in a statement of two lines stops the example solver for good

**Promise:** Q79: a command that exits "fails only that turn". It is kin to H7, whose listed triggers are thousands of turns, chance, or a poll. This needs none of them: only the shipped `apps/solver` and two typed lines.

**Trigger:** no fault. `a` has 8 bits and `b` has 4. The client sends `(assert (= a b` and then `))`.

**Harm:** the first line is committed, and the program exits at whatever could end the statement. All 11 further inputs failed, although the session was resumed at each suspension. A command cannot be upgraded, and a restore has the same state, so all that was declared and asserted is out of reach. On one line, the same mistake fails only that input (the control).

**Cause:** a failed turn goes back only to the program's last read (crates/membrane/src/command/mod.rs:32-42). The rehearsal stops once the program asks for more (crates/membrane/src/wasm/rehearsal.rs:76 and 92), so nothing sees that the first line has doomed it.

**Runs:** 2 of 2 for each form. The control passed 2 of 2. Also seen once by hand, under `statite dev`.

**Fix to try:** no host can foresee this, so give the operator a way back: `session restore --before-input N`, or `--before ENTRY`, from a save whose log reaches that far. The script would then need that step. At least, list it in commands.md and H7, and advise one whole statement for each input.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run restored_command_wedged_by_a_farewell command_wedged_by_half_a_statement`. Line numbers above are those of `193c9407`.
