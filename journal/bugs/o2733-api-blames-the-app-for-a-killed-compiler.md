Fixed. **O2733: the API answers 422 when one of its compilers is killed.**

Found by a model that tested `58693543` as a user.

- **How it showed.** The answer was `unusable_app`, and a repeat got 201.
- **Cause.** Every failure to fetch and check an app had that code.
- **Fix.** An interrupted compiler gives 503. So does a failed download, unless every host has denied having the app.
- **Cost.** While a host is dead, an app that is listed and was never deployed gets 503. The message still says to deploy it.

    audit/cases/run O2733
