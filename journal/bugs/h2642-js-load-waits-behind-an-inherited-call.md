Fixed. **H2642: a JavaScript app that calls a service as it loads cannot be repaired by an upgrade.**

Found by a model that tested the release `58693543` as a user would, on real processes. The repaired version never loaded, and inputs were held for good.

- **Cause.** Its own call waited behind an inherited unknown one. Only `inheritedCall` could give that up, and it is called after loading.
- **Fix.** The prelude gives up an inherited unknown call at once while the app has not loaded. `inheritedCall` still gets the result afterwards.
- **Cost.** Such an app cannot hold later calls back behind that one. It must be built again.
- **Tests.** `audit/cases/run H2642`.
