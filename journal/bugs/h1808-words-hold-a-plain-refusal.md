Fixed. **H1808: a plain refusal whose text happens to hold words such as "in progress" holds that effect, and all later ones, for five minutes.** Nothing is lost, and the app gets the true answer in the end.

- **Trigger.** No fault. A 422 lists `IN_PROGRESS` among a field's allowed values, or a 404 mentions a "cabin flight recorder".
- **Cause.** `host/src/service/answer.rs` drops everything but letters from the body, and then looks for its phrases anywhere in it.
- **Fix.** A phrase counts only where it begins a word. In a status other than 409 and 423, with no `Retry-After`, it counts only if another request with that key may be running. Named services go by statuses and headers alone.
- **What that gives up.** A gateway that repeats a first request by itself, before a service that answers the running key with words and a 422, now has that taken for the answer. The manual already required 409 and `Retry-After` there. To count the words whenever the body also says "request" or "key" was considered, but many plain refusals say "Bad Request".
- **That was a wrong answer, so it is no longer the default.** The words of a first refusal count again, unless the service's entry has `retrying_gateway = false`. Without that, a 422 that lists `IN_PROGRESS` waits 5 minutes, as [a bare 409 does](o924-applied-effect-gets-a-false-answer.md). `and_the_service_answers_with_422_and_words` shows the wrong answer.

Found in a trial of the product as a new user would use it.

    audit/cases/run H1808
