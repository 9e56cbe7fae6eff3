Fixed. **O2724: with `scheme = "Basic"`, a host masks the wrong half of the secret.**

Found by a model that tested the release `58693543` as a user would, on real processes. With a password of 7 characters, every `operator` in every answer was overwritten. With `KEY:api_token`, the fixed word was masked and the key reached the app.

- **Cause.** The host took the first of password and user that had 8 characters, and dropped the other.
- **Fix.** `secret_part` says which half is secret. Without it the password is, and a user of 16 characters or more is masked as well. Neither half decides about the other.
- **Cost.** Until the entry says otherwise, a long user name such as an address is masked, and so is a fixed password of 8 characters. A key of 8 to 15 characters as the user is now masked only with `secret_part = "user"`.
- **Tests.** `audit/cases/run O2724`, and `the_entry_says_which_half_is_secret`.
