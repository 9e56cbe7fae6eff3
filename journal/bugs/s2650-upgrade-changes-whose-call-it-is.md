Fixed. **S2650: an upgrade sends the calls of an app that has been taken off a service's list.**

Found by a model that tested the release `58693543` as a user would, on real processes. A held `DELETE` left, with the secret, once a listed version ran. The other way round, an allowed call was never sent.

- **Cause.** Each request was checked against the version that ran, since an open call did not say which had made it.
- **Fix.** An upgrade notes the name and hash of the version that it replaces, and its last call, which may be one of its export (`Note::CallsOf`). Hosts check that version. If it is not listed, the call ends as not sent, or as unknown if an earlier request may have arrived.
- **Cost.** Version 7. An operator who lists hashes must keep the old one until that version's calls have ended.
- **Tests.** `audit/cases/run S2650`.
