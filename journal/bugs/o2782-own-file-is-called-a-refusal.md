Fixed. **O2782: commands take `protocol` from the operator's own file, and say that a host has refused them.**

Found by a model that tested `58693543` as a user.

- **How it showed.** After an edit that `apply` had refused, `status` and `cluster pull --force` said that the cluster had been raised.
- **Cause.** The calling end applied the edited file's version to every connection.
- **Fix.** An operator goes by the version that was signed. Hosts check theirs as before.
- **Cost.** None.

    audit/cases/run O2782
