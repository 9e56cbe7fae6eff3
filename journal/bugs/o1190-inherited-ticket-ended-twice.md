Fixed. **O1190: in a restored session, ending a ticket twice lets an upgrade pass another unfinished input.** It is what the fixes of O930 and O1171 leave.

**Promise.** docs/app-interface.md: "A ticket that is not open is ignored", and an upgrade is refused while any input is unfinished.

**Trigger.** A session is restored with unfinished inputs. Its app calls `input_ended` for a ticket that is not open, which the JavaScript runtime never does. It is then upgraded. By the code, an expired client's inputs go the same way.

**Harm.** The upgrade exits with 0, and the unfinished input's work is never done.

**Cause.** The ledger has no tickets for inherited inputs, so `Membrane::input_ended` takes any unknown ticket for one of them.

Found by the author of the fix of O1171.

## Fix
The ledger keeps the tickets of unfinished inputs through a restore and their client's removal, until they are ended or the app is upgraded.

## Cost
A few bytes of each base for each such ticket. Tickets that an earlier release has dropped cannot be had back, so a session that it restored behaves as before until those inputs end.

## Test
`audit/cases/run O1190`, and `a_ticket_outlasts_its_client_and_a_restore_until_it_is_ended`.
