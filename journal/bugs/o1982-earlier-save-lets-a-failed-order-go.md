Open. **O1982: if a session was saved before its close, an order that is rejected too late for the app does not keep it.** The command names the order, but exits with 0, and the session is deleted. `sessions.md` promises `unsaved` and 1.

- **Trigger.** `session save`, and then `session close` while the service is down for over 5 s. The service then rejects the call.
- **Cause.** `Ledger::awaits_save` looks for such a failure only if there has been no save. That save has the effect, and not its rejection.
- **Fix to try.** Count the rejection as a change since the save.

Found by reading the fix of [O1812](o1812-close-hides-a-failed-order.md).

    audit/cases/run O1982
