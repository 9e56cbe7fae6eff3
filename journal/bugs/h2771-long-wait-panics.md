Fixed. **H2771: `--wait 9223372036854775807s` aborts six commands.**

Found by a model that tested `58693543` as a user.

- **How it showed.** They panicked.
- **Cause.** The wait was added to a clock's reading.
- **Fix.** One parser reads every wait and lifetime, and takes up to 100 years.
- **Cost.** None.

    audit/cases/run H2771
