Fixed. **O3444: the app is told 202 "still processing" for an order that the service rejected, if a repeat overtakes the first request.** The repeat's 422 reached the host, and was dropped.

- **Promise.** `docs/services.md`: the app gets the server's answer, and "a planned handover changes nothing". The rule for a 202 in `docs/outside-service.md` is kept to the letter, but it is there to keep a running key's 202 from the app. No answer was lost, so the warning for that case does not apply.
- **Trigger.** `honours_keys`, a service that answers a running key with 202, a first request that is held up for over 5 s on its way, and a real answer that is a rejection. A real success is believed.
- **Cause.** `judge` in `crates/protocol/src/attempts/verdict.rs` takes the earlier request for the one that runs. Its 202 is kept, since `Overlap::Possible` does not cast doubt on one. The repeat's 422 had an earlier request open, so it is not believed. When the last request ends, the 202 is the answer. Effects go by the same code, but were not tried.
- **Partly brought in** by [T2652's fix](t2652-handover-stops-a-calls-repeats.md). `58693543` has it without a move. After a move it made no repeat, and the app got the 422.
- **Fix.** If one of the requests that overlapped was rejected and another was told 202, neither is believed. One more is sent once all have ended.
- **Cost.** One more request. Two different rejections are still judged by the order in which their requests were sent, and so is a 202 beside a conflict. For effects, only the requests of one source are compared.
- **Tests.** `a_202_beside_a_rejection_is_settled_by_one_more_request`, and the case.

Found by a model, on real processes.

    audit/cases/run O3444
