Fixed. **T2664: once a station has been revoked, the API refuses every creation and tells the operator to revoke it.**

Found by a model that tested `58693543` as a user.

- **How it showed.** `POST /sessions` gave 503 for as long as it was repeated.
- **Cause.** The silent station failed the request before the survey that would have learnt of its revocation. What one pooled operator learnt, the others did not use.
- **Fix.** A creation that finds a station silent catches up and asks again. Every request starts from the newest configuration that any has seen.
- **Cost.** One survey for each creation that meets a silent station.

    audit/cases/run T2664
