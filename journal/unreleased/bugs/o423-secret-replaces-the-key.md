*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O423: a service's secret could be put in a header that hosts set.** No release had named services.

`cluster apply` accepted `header = "Idempotency-Key"`. The secret replaces any header of its name, so every effect would have had the same key, and a service would have applied only the first.
That header, `Statite-*` and those that frame a request are now refused. The test is `an_entry_that_could_expose_its_secret_is_refused`.
