Fixed. **O2082: a call could end as unknown during a close, with nobody told.** [A close](../../docs/sessions.md) is meant to name it.

- **Trigger.** A call is still open when the app's turns have stopped and the command's wait is over, as one from the last turn may be. That wait is 10 s by default, and a request may take 5 minutes. The call then ends as unknown.
- **Harm.** The session is deleted. The repeated command says only that it is closed, and exits with 0. An order or a final report may never have been carried out. The first command had said that the call was being sent.
- **Cause.** An unknown call keeps nothing, and only a command that is watching at that moment reads it from the session's status.
- **Fix.** An unknown call that the app has not been told of counts as a missed failure (`Ledger::untold`), so the session waits as `unsaved`. One that it was told of still keeps nothing.

Found by reading, and shown on real processes.

    audit/cases/run O2082
