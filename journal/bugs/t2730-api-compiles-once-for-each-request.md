Fixed. **T2730: the API compiles an app once for every request that is waiting for it.**

Found by a model that tested `58693543` as a user.

- **How it showed.** 12 requests ran 36 compilers with 2 GiB, and took 150 s on three cores.
- **Cause.** Nothing was locked while an app was checked.
- **Fix.** Each version has a lock, on which the other requests wait.
- **Cost.** A failure is not remembered, so each waiting request tries again in turn.

    audit/cases/run T2730
