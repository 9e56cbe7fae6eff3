Fixed. **O3040: with `scheme = "Basic"` and a mail address as the user, hosts overwrite that address's domain wherever an answer has it.** The app gets a 200 that is not marked as cut, with other people's addresses and the firm's links spoiled.

- **Promise.** The app gets the server's body, in which only the secret is overwritten ([services](../../docs/services.md#secrets)).
- **Trigger.** No fault, and no setting. The secret is `statite@northwind-energy.com:TOKEN`. An answer has `anna.berg@northwind-energy.com` and `https://docs.northwind-energy.com/pump-7.pdf`. The app gets `anna.berg*********************` and `https://docs.********************/pump-7.pdf`.
- **Cause.** Two fixes meet in `Secret::new`. [O2724](o2724-basic-secret-masks-the-wrong-half.md) masks a user of 16 characters or more, in case it is a key. [S2649](s2649-secret-in-html-reaches-the-app.md) masks any run of over half of whatever is masked. Over half of an address is often its domain.
- **The fixes brought it in.** `58693543` passes the case. It begins with the first upgraded host, and the cure, `secret_part = "password"`, is refused until the cluster has been raised to version 7. The changelog warns only that the user itself is masked.
- **Fix.** A user that is a mail address is looked for only as a whole.

Found by a model, on real processes. The control has `secret_part = "password"`.

    audit/cases/run O3040
