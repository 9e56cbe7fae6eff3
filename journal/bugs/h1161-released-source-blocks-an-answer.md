Fixed. **H1161: after an ordinary handover during a slow call, the service's real answer is ignored for 5 minutes, and all later effects wait.**

**Promise.** The app gets the final answer, and a rejected effect is not called again (Q61). outside-service.md: "hosts follow each request to its end", "After a lost answer, any status that is no conflict is taken for the effect's answer", and a true conflict should have "another status, such as 422, which avoids the wait". The known limit of 5 minutes is only for a true 409 whose answer was lost.

**Trigger.** No fault. A call has run for over 5 s when its source hands over. That host leaves the crew before the call ends, because it sets or is drained. The final answer is 202, or 300 or more. The service does just as the document advises. Killing the former source after the handover does the same.

**Harm.** The successor repeats the call every 5 s, gets the real answer each time, and throws it away. The session makes no other effect meanwhile.

**Cause,** in the code as it was. The fence passes on `slow[(effect, term)]` as open. Only the former source's reports can close it, and `retire` deletes its `Attempts` (`node/retirement.rs`). `Attempts::overlap` takes the entry for `Overlap::Open` until it is `LONGEST_REQUEST` old, and later fences pass it on. `judge` believes no 202 or rejection while the overlap is `Open`.

**Fix.** A host that leaves the crew goes on reporting, as for [O1160](o1160-released-source-abandons-its-call.md). Each report renews the entry. After 10 s without one the overlap is only `Possible`, as for any lost answer.

**Cost.** If the former source is killed or cut off, a 202 or a rejection is now believed after 10 s, and not after 5 minutes. That is the documented rule for a lost answer: a service must not give either for a running key.
A bare conflict is doubted for 5 minutes from the last report, and no longer from the last attempt.

**Tests.** The case below, with the former source drained and killed, and `a_rejection_is_believed_once_the_host_of_a_slow_request_has_fallen_silent`.

**Runs.** Before the fix it failed 3 of 3, and the control passed 3 of 3. It also showed twice under a moving sky, with no operator and a call of 25 s. In the run that was left to go on, the next effect left after 309 s.

Found by the tester of records under faults.

    audit/cases/run released_source_blocks_an_answer
