Open. **H1161: after an ordinary handover during a slow call, the service's real answer is ignored for 5 minutes, and all later effects wait.**

**Promise.** The app gets the final answer, and a rejected effect is not called again (Q61). outside-service.md: "hosts follow each request to its end", "After a lost answer, any status that is no conflict is taken for the effect's answer", and a true conflict should have "another status, such as 422, which avoids the wait". The known limit of 5 minutes is only for a true 409 whose answer was lost.

**Trigger.** No fault. A call has run for over 5 s when its source hands over. That host leaves the crew before the call ends, because it sets or is drained. The final answer is 202, or 300 or more. The service does just as the document advises. Killing the former source after the handover does the same.

**Harm.** The successor repeats the call every 5 s, gets the real answer each time, and throws it away. The session makes no other effect meanwhile.

**Cause,** read from the code. The fence passes on `slow[(effect, term)]` as open. Only the former source's reports can close it, and `retire` deletes its `Attempts` (`node/retirement.rs`). `Attempts::overlap` takes the entry for `Overlap::Open` until it is `LONGEST_REQUEST` old, and later fences pass it on. `judge` believes no 202 or rejection while the overlap is `Open`. A fix to try: that of O1160, and lower the entry to `Possible` once its host is lost.

**Runs.** It failed 3 of 3, and the control passed 3 of 3. It also showed twice under a moving sky, with no operator and a call of 25 s. In the run that was left to go on, the next effect left after 309 s.

Found by the tester of records under faults.

    audit/cases/run released_source_blocks_an_answer
