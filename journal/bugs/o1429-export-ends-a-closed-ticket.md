Fixed. **O1429: ending a ticket that is not open in `statite_export` lets a plain upgrade abandon another unfinished input.**

- **Promise.** docs/app-interface.md: "A ticket that is not open is ignored", and an upgrade is refused while any input is unfinished, unless `--fail-unfinished` is given.
- **Trigger.** No fault. The export ends its long poll's ticket although none is waiting, while another input is unfinished.
- **Harm.** A plain upgrade succeeds, and that acknowledged input is abandoned. Its client is told that it failed.
- **Cause,** from reading. `record_upgrade` exports from a duplicate whose `tickets` is `None`, since `trade_host_side` does not pass them. So `input_ended` lowers the count for any ticket. It is of O1190's kind.
- **Runs.** It failed 3 of 3, and its control passed each time. `662efd6b` fails too.

Found by the tester of effects and apps.

## Fix
The duplicate is given the open tickets.

## Cost
One copy of them for each upgrade.

## Test

    audit/cases/run export_ends_a_closed_ticket
