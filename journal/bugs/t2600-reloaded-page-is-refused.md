Fixed. **T2600: a page that was opened again after 1.8 to 3.6 s was told `unreachable`, with no fault.**

Found by a model that checked clients' records.

- **Cause.** The position kept the instant since which inputs had waited, so the time in which no client ran counted as an outage. And `moved` ended the client's own refusal but not the wait behind it, which was then reported again.
- **Fix.** The JavaScript and C# positions keep how long the inputs had waited, as the Rust client's caller does. A `moved` that ends a refusal ends its wait.
- **Cost.** In an outage, a refusal is later by the time that a reload takes.

    audit/cases/run T2600
