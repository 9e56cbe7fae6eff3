Fixed. **O2641: after an upgrade, one call's result is given twice, and the order is filed twice.**

Found by a model that tested the release `58693543` as a user would, on real processes. An app failed on the news of an unknown call. Its next version got that news twice, the second time after giving the call up.

- **Cause.** The membrane kept the failed event for the new version, and the ledger told every unknown call again. Nothing dropped a queued result whose call had been given up.
- **Fix.** The upgrade's entry notes a result that it passes on (`Note::ResultKept`), so the ledger counts it as told. Before each turn, the machine drops a result whose call is no longer open.
- **Cost.** One new note, at version 7. Below that, only the second half applies, so a version that does not give the call up at once still hears of it twice.
- **Tests.** `audit/cases/run O2641`, and `a_new_version_that_inherits_a_result_as_a_kept_event_is_not_told_again`.
