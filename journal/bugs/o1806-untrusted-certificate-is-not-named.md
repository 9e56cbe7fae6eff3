Fixed. **O1806: if a service's certificate is not trusted, `status` says only that no answer has come.** Nothing is lost.

- **Trigger.** The service has the certificate that `openssl req -x509` makes, which is marked as an authority. OpenSSL accepts it, and rustls does not.
- **Cause.** `StuckCall` has no room for an error, so only the source's log has the reason.
- **Fix.** The host adds the last attempt's error to `StuckCall`, and words this one so that it names `CA:FALSE`. Such a certificate is still refused: to accept it would take a verifier of our own, which the HTTP client has no place for.

Found in a trial of the product as a new user would use it.

    audit/cases/run O1806
