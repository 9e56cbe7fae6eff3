Fixed. **H2783: the Rust client's first `send` never returned, and hid the refusal, if the client joined afresh and was not served.** A program with one thread could not see the refusal, or renew its token.

Found by a model, on real processes at `58693543`. It took an expired token or an outage.

- **Cause.** Such a client can number no input until it has its position, so `offer` answers `Full`. `send` waited on that, and stopped only for a refusal that cannot reopen.
- **Fix.** Until it has a position, `send` returns any refusal that is in force.
- **Cost.** A program that relied on the wait must now send again after `Reopened`.
- **Left alone.** `send` still blocks through an outage once its buffer is full. That is the documented back-pressure, and the program has had many turns in which to see the refusal.

    audit/cases/run H2783
