Fixed. **O2904: a session that has lost two disks is called `recovering` for good, to its operator and its clients, if its crew had a learner.** Both wait for something that cannot happen.

- **Promise.** [The fault model](../../docs/promises.md#the-fault-model): "When two of its three disks are gone, its state is `lost` and its clients are told `suspended`". Promise 7: a refusal says why.
- **Trigger.** Two voters' disks are emptied while a successor is being seeded, which is much of the time under a moving sky.
- **Cause.** `Recovery::decide_recovery` (`node/recovery.rs`) returns early on a host that is no voter, so the learner always says `Recovering`. `Client::note_hint` ranks that above the voter's word of the loss.
  `SessionSurvey::state` (`admin/src/survey.rs`) takes the first holder that says either, which is the learner if its log is as long and its host's number lower. With a former member that had not been released, the operator was told `lost` and the client `recovering` (seen once).
- **Fix.** Any holder works out that too few disks are left, from the answers that it already collects. The log of one that is no voter does not count, and it re-forms nothing. The survey needed no change, since all now say the same. It costs no message.

Found by a model, in a run of random faults under a moving sky. The control has no learner.

    audit/cases/run O2904
