Open. **H1808: a plain refusal whose text happens to hold words such as "in progress" holds that effect, and all later ones, for five minutes.** Nothing is lost, and the app gets the true answer in the end.

- **Trigger.** No fault. A 422 lists `IN_PROGRESS` among a field's allowed values, or a 404 mentions a "cabin flight recorder".
- **Cause.** `host/src/service/answer.rs` drops everything but letters from the body, and then looks for its phrases anywhere in it.
- **Fix to try.** Named services are to go by statuses and headers alone. For the manifest's `service` the documented words must still count, so match whole words, and only where an earlier request with that key may be running.

Found in a trial of the product as a new user would use it.

    audit/cases/run H1808
