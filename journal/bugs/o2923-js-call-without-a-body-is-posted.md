Fixed. **O2923: `statite.call` with `body: null` sends a `POST` with no body, where a `GET` was meant.** The app is given the server's answer to that.

- **Promise.** "The method is `POST` if there is a body, and otherwise `GET`" ([services](../../docs/services.md#in-javascript)).
- **Trigger.** No fault. A JavaScript app passes `null` for no body, as `fetch` allows, for example from a helper with the default `body = null`.
- **Harm.** A read of `/work-orders` becomes a request to create one, with the service's secret.
- **Cause.** `call` in `sdk/js/prelude.js` chooses the method by `body === undefined`, and the bytes by `body ?? ""`. So `null` is a body for the first, and none for the second.
- **Fix.** `null` is no body for the method either. Apps must be built again with the new SDK.

Found by a model, by reading. The case showed it in every run. The control passes `undefined`.

    audit/cases/run O2923
