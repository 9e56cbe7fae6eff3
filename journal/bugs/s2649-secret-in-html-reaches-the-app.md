Fixed. **S2649: a secret that is escaped for HTML by name, or with leading zeroes, is not masked.**

Found by a model that tested the release `58693543` as a user would, on real processes. An error page repeated it with `&sol;` or `&#x002F;`, and the app and its log got it.

- **Cause.** A pattern listed five names and one leading zero.
- **Fix.** [One search](../finding-a-secret.md) decodes the answer instead of listing spellings. It also finds the secret in a header's name, in UTF-16, and any run of over half of it, which were known to leak.
- **Cost.** An answer that shares over half of the secret in one run, such as a sibling token, has that run masked.
- **Tests.** `audit/cases/run S2649`, and the tests in `host/src/service/secret.rs`.
