Fixed. **T1212: if one host dies while an app holds its inputs, the client is refused as `overloaded`.**

- **Promise.** 11: no refusal after a single fault if there was a standby. 7: a refusal's reason is true.
- **Trigger.** An app holds a client's first and only input. One follower of a cluster of four is killed. Killing the source does the same.
- **Harm.** After 1.8 s the client is told that its "new inputs have waited too long behind its earlier inputs or unconfirmed outputs". It has neither. It reopens when the hold ends, and nothing is lost. If promise 10 is taken to demand a refusal here, the reason is still false.
- **Cause.** The fix for O117 excuses the gap in service, but not the deadline that `on_lost_member` in `client/outage.rs` sets for a new input. The client counts as being served, so the reason is `Behind`.
- **Runs.** It failed in 3 of 3, and the control passed in 3 of 3.
- **Fix.** While the source says that the app is holding its inputs, an answer to a hello that left after the fault meets that deadline. It shows that the session has resumed.
- **Cost.** None.

Found by the tester of the fixes to the protocol's core. Test: `audit/cases/run T1212`.
