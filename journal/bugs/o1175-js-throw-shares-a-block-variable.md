Fixed. **O1175: after a caught exception in a loop, a JavaScript closure sees the next pass's `const`.** It is like O935, whose fix does not cover it.

**Promise.** An app in JavaScript gets that language's results: each entry to a block has its own `let` and `const`.

**Trigger.** A `try` block in a loop declares a variable, a closure captures it, and the block ends in an exception. No fault is needed.

**Harm.** The closure acts on the next pass's value, and nothing reports an error. In the case the parts `oil,brake,bolts` are listed as `oil,bolts,bolts`.

**Cause.** Inferred from the behaviour, and not from QuickJS's source: the pinned QuickJS detaches a block's captured variables when it is left normally or by a jump, but not when an exception unwinds to a `catch` in the same function. The next pass then uses the same cell.

**Runs.** 3 of 3. The control, in which nothing throws, passed 3 of 3. Of 1,500 random programs with loops, labels, `switch`, `finally` and `throw`, 85 differed from Node.js. Of 1,500 without `throw`, none did.

Found by the tester of apps, SDKs and clients.

## Fix
QuickJS's source confirms the cause. `sdk/js/build.sh` compiles a copy in which `catch` and `finally` begin by detaching the variables of every earlier block of their `try` statement. That also covers a `catch` block that throws, and a `return` that `finally` overrides.

A native build of that copy agreed with Node.js on all of 3,000 random programs with loops, labels, `switch`, `throw`, `return` and `finally`.

## Cost
Three more patterns must be looked at when QuickJS's version changes. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O1175`.
