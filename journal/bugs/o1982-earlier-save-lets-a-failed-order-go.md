Fixed. **O1982: if a session was saved before its close, an order that was rejected too late for the app did not keep it.** The command named the order, but exited with 0, and the session was deleted.

- **Trigger.** `session save`, and then `session close` while the service is down for over 5 s. The service then rejects the call. The same went for an app that failed on an answer during the close.
- **Cause.** `Ledger::awaits_save` looked for such a failure only if there had been no save.
- **Fix.** The ledger knows where the last rejection was logged. A missed failure keeps the session unless a save reaches that far.
- **Not counted as a change.** That would also keep a session whose app has had the rejection.
- **`close --save` is exempt.** Its operator has the last state, the command names the rejection, and a restore finds it in the tombstone. Keeping the session would demand a second directory.

Found by reading the fix of [O1812](o1812-close-hides-a-failed-order.md).

    audit/cases/run O1982
