Open. **O3391: if an app puts an `ArrayBuffer` among a position's inputs and stores that as JSON, the JavaScript client runs it as an empty input.** The client itself puts only `Uint8Array`s there.

- **Cause.** JSON makes `{}` of any `ArrayBuffer`, and also of an empty `Uint8Array`, which [O1804](o1804-position-through-json.md)'s fix reads back as an empty input.
- **Fix, not yet merged.** In `cd762718` a position lists the inputs that were empty at the close, and any other `{}` is refused. It has been tested only in virtual time.
- **Test.** That commit has one. None is marked here.

Found by a model, at `58693543`.
