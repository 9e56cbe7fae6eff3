Fixed. **O1171: a plain upgrade silently abandons acknowledged inputs that a restored session has inherited.**

**Promise.** docs/javascript.md: an upgrade "is refused if any handler ... has not returned". docs/app-interface.md: a restored session goes on with unfinished inputs.

**Trigger.** Three acknowledged inputs' handlers are waiting. The session is closed with `--save` and restored. One handler finishes, and the session is upgraded without `--fail-unfinished`. It also happens with no restore, if the inputs' client has expired and the source has restarted since.

**Harm.** The upgrade exits with 0, and the other two inputs' work is never done. Neither a client nor the operator is told.

**Cause.** Since the fix of O930, `Membrane::input_ended` sets the count of unfinished inputs to the number of tickets that the ledger knows. A restored ledger has none of the inherited tickets, and an expired client's go with its account. So the first ending takes the count from 3 to 0, and `hand_over` sees nothing unfinished.

**Runs.** 3 of 3, and 1 of 1 with an expired client, which is not in the case. The control, where the upgrade is refused, passed 3 of 3.

Found by the tester of apps, SDKs and clients.

## Fix
The tickets that the ledger knows are only a floor for the count. An ending lowers it by one at most.

An app that ends a ticket which is not open can still lower the count of inherited inputs: see O1190. The JavaScript runtime never does that.

## Cost
None is known.

## Tests
`audit/cases/run O1171`. The form with an expired client takes the same line of code, and has no case.
