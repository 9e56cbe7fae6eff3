Fixed. **T2644: calls are declined as too many with far fewer than 256 open.**

Found by a model that tested the release `58693543` as a user would, on real processes. An app that made each unsent call again had up to 178 of 220 declined.

- **Cause.** The count was taken once for each batch, and only ever rose within it.
- **Fix.** The machine applies each turn's steps to a copy of the ledger's calls, with the ledger's own code, and gives the app the new count. A call stops counting in the turn of its result, or as it is given up. The decision is on the tape, so stored entries replay as they did.
- **Cost.** A batch that touches calls copies up to 256 of them once, without their bodies.
- **Tests.** `audit/cases/run T2644`, which also runs at exactly 256.
