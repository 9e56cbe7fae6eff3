Fixed. **O1160: a source that is drained during a call abandons it. The app gets a false answer, and the next effect overtakes.**

**Promise.** Promise 5: effects are applied in order, and the app gets only the final answer (Q58, Q61). outside-service.md: "After a planned handover the successor waits for its predecessor's attempt to end before it repeats the call, and hosts follow each request to its end", and "A 202 or a rejection counts only if no earlier request was open when its own was sent".

**Trigger.** No fault. The source hands over and leaves the crew, as at `host drain`, while its request is under 5 s old. The request runs for over 2 s more. The service answers a repeat of a running key with 202.

**Harm.** The service rejects "open" with 422, and the app is told 202. "close" is carried out before "open". With the same move and no drain, both are right. A service that answers a running key with 409 and `Retry-After` should be safe from this, but not from H1161.

**Cause,** in the code as it was. A former source tells its successor of an open request only in its member's reports (`node/replica.rs`). Its release does not wait for the request, and `retire` deletes its `Attempts` (`node/retirement.rs`). After `REPORT_WITHIN`, 2 s, the successor treats the planned handover as a lost source (`Attempts::on_call`). The overlap is then only `Possible`, so `judge` believes the 202.

**Fix.** A former member's probes carry what its reports did. The source does not release it while it has a request open for an unanswered effect (`source/histories.rs`). [The options](../repeated-calls.md#a-former-source-that-leaves-the-crew).

**Cost.** A drain waits for such a request, for up to 5 minutes, and the host keeps its copy meanwhile. A host that stops because its `drain_time` is up still loses the answer. Probes have a new field, so all hosts must change builds together.

**Tests.** The case below, and the story `a_former_source_is_not_released_until_its_request_has_ended`.

**Runs.** Before the fix it failed 3 of 3, and the control passed 3 of 3.

Found by the tester of records under faults.

    audit/cases/run released_source_abandons_its_call
