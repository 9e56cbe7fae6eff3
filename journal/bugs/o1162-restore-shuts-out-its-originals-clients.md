Fixed. **O1162: once a suspended session has been restored, its clients can collect nothing, and its close deletes their outputs.**

**Promise.** A plain close delivers connected clients' outputs (Q85). life-cycle.md: "a suspended or closing session still delivers what earlier turns emitted". It shuts a former owner out only "if no confirmed log of the former owner made the record".

**Trigger.** No fault. An app suspends its session while a client is away or behind. The operator saves and restores it. The client connects to the original, and the operator closes that.

**Harm.** The client hears only `suspended`, and gets none of its outputs or acknowledgements. The close succeeds at once, and the client is told `discarded` 10 s later. The restored session does not send those outputs again. Clients that have everything also hear of the close 10 s late.

**Cause,** read from the code. It is in the fix of O901. The first `LogOwner` of `take_ownership` (`admin/src/owner.rs`) is answered `Pending`, since it has yet to commit. The next round reads the new owner from the log, so `is_owner_already` is true and `has_agreed` is false. The stations get a `logged_epoch` of 0, and `Facts::is_taken_from` is true of a session that did agree. `Pipeline::emit` then refuses every client, and `has_delivered_outputs` waits for none. A fix to try: remember across rounds that this command had the confirmed log make the record.

**Runs.** It failed 4 of 4, and the control passed 4 of 4. Three runs under load showed it first, one of them with no fault.

Found by the tester of records under faults.

    audit/cases/run restore_shuts_out_its_originals_clients

## Fix
It had the same cause as [O1103](o1103-former-owner-does-not-close.md). The command now remembers across rounds that it had the confirmed log make the record. That costs nothing.
