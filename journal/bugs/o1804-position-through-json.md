Fixed. **O1804: the JavaScript client took a `Position` that had gone through JSON, and never sent its waiting input.**

**Cause.** JSON makes a plain object of a `Uint8Array`. The constructor did not check it. `pump` counted the input as sent and threw, and the next input ended the session with `bad_message`.

**Fix.** `localStorage` is where a page keeps such a thing, so refusing it would only move the work to every caller. The constructor reads each form that JSON gives bytes: an object with
numbered keys, an array, and a `Buffer`'s. It checks every field, and throws a `TypeError` for anything else, before it dials.

**Not chosen.** A `toJSON` that writes base64 would be a seventh of the size. But a copy made by spreading or by `structuredClone` loses the method, so the plain forms must be read anyway.

An `ArrayBuffer` that a caller had put in the position became `{}` in JSON, and ran as an empty input. A position now lists the inputs that are empty, and any other `{}` is a `TypeError` (`client.test.js`).

**Left alone.** The checksum covers the counts and the digest, and not the inputs. A position that `58693543` closed does not list its empty inputs, so there any `{}` is taken for one.

    audit/cases/run position_through_json
