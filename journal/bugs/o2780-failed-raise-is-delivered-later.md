Fixed. **O2780: a `cluster raise` that reached no host was delivered later with no check, even by a revocation, and shut out a site's stations.**

Found by a model that upgraded clusters under faults. It took `--without-silent` while the operator's link was down.

- **Cause.** Every change is saved in the operator's file before it is sent, so that a revocation is never lost. The check of builds passed since nobody answered, and a repeat skipped it since the file had the version.
- **Fix.** `raise` is refused unless a majority of the hosts answers, and it writes the operator's file only once a host has taken the version. A killed command therefore leaves nothing either.
- **Cost.** None with a majority, without which a raise was never confirmed.

    audit/cases/run O2780
