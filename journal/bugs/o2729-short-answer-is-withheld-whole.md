Fixed. **O2729: a short answer is withheld whole if its server ends TLS without `close_notify`.**

Found by a model that tested the release `58693543` as a user would, on real processes. Python's own HTTPS server answered `{"order": 4711}`, and the app got an empty body.

- **Cause.** Such a body may have broken off, and its end could be the start of an echo. The pattern could not say whether it was, so the longest possible echo was cut off.
- **Fix.** [One search](../finding-a-secret.md) reports an unfinished match. Only an end that has the first four or more characters of the secret is overwritten.
- **Cost.** Up to three characters of a secret can reach the app at a cut. The answer is still marked as cut, as it is for a service without a secret.
- **Tests.** `audit/cases/run O2729`, and `a_text_that_is_cut_loses_only_an_end_that_begins_the_secret`.
