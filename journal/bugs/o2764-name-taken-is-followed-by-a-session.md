Fixed. **O2764: the API answers `name_taken`, and that request then creates a session.**

Found by a model that tested `58693543` as a user.

- **How it showed.** A paused server woke after another had refused the same request, and after the name had been freed.
- **Cause.** A refusal was recorded nowhere.
- **Fix.** It is recorded at the site's stations as a withdrawn name, whose id is the request's digest. That needs no new format. An attempt and a refusal each read after they have written, so one sees the other.
- **Cost.** One record for each refused request, kept for good. A refused key stays refused, so a backend needs a new key once the name is free. Servers of the earlier build ignore the record.

    audit/cases/run O2764
