Fixed. **H2648: job results starve every input.**

Found by a model that tested the release `58693543` as a user would, on real processes. An app that submitted a job for each result ran no input at all, or one for each handover.

- **Cause.** Results went before all inputs, which was safe only while there was one answer at a time.
- **Fix.** Results of jobs and calls alternate with inputs. An event that a batch had no time for gets its turn back, or slow results would still take every batch's first place.
- **Cost.** While inputs are backed up, results get only half of the turns. An app that submits several jobs for each input then reaches its limit of unanswered jobs sooner.
- **Tests.** `audit/cases/run H2648`, and `results_alternate_with_inputs_even_if_each_batch_runs_only_its_first_event`.
