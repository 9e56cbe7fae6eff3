Fixed. **O1257: `input_continues` accepts a ticket that is open already. The earlier input's failure is then never reported, or it counts as unfinished for good.**

**Promise.** Q52: every failure is kept for its client. Q102: an upgrade is refused for inputs that are still unfinished.

**Trigger.** No fault. An app takes its ticket from the input, such as a work order's number, and one client sends that order twice. Both calls return 0. Neither `docs/app-interface.md` nor the C header says that open tickets must differ. JavaScript apps number their own tickets, and are not affected.

**Harm.** If the app fails each input, the client hears only of the second, and takes the first for done. If the app ends the ticket once, `session upgrade` says "the app has not finished with 1 of its inputs", although no ticket is open. By reading, each such input also takes one of the 16,384 places until an upgrade with `--fail-unfinished`.

**Cause.** `Membrane::input_continues` counts the input whether or not its ticket is new, and `ledger/clients.rs` overwrites the earlier input's number. By reading, the second form is new with the fix of O1171: the count used to be corrected downwards too. Declining an open ticket with −3 would mend both, and the case allows that.

**Runs.** Every run, of both forms. With two tickets both pass.

Found by the tester of apps and connectors.

## Fix
`input_continues` declines a ticket that is open with −3. The tape records that, so earlier logs replay as they ran.

## Cost
An app that reused tickets must handle the error, or that input counts as done with its own turn.

## Test
The case failed without the fix.

    audit/cases/run shared_ticket_hides_an_input
