Fixed. **S3043: during the upgrade to version 7, a key of 8 to 15 characters that is the user of `scheme = "Basic"` reaches the app, and the setting that would mask it is refused.**

- **Promise.** A secret is in no app's memory, log, base or save ([services](../../docs/services.md#secrets)).
- **Trigger.** No fault. The secret is `KEY:X`, a server repeats the key, and the source runs the new build before `cluster raise 7`.
- **Cause.** Since [O2724](o2724-basic-secret-masks-the-wrong-half.md), such a user is masked only with `secret_part = "user"`. The changelog says to set that, but `cluster apply` refuses it until the cluster has been raised, which needs every host to run the new build.
- **The fix brought it in.** `58693543` masks the key.
- **Fix.** A user is masked, with its parts, if the password is empty or has one character, as such services ask.
- **Left.** A key of 8 to 15 characters beside a longer fixed word needs `secret_part`, and so a raised cluster. Until then it can be put alone on a second line of the secret's file.

Found by a model, on real processes. In the control, the hosts run the last release.

    audit/cases/run S3043
