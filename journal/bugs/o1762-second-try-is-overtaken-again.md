Fixed. **O1762: large inputs of several clients fail their second try if the collection holds inputs for a timer.**

- **Promise:** an input's second try follows its collection, as in O1670.
- **Trigger:** `statite_collect` calls `hold_inputs`, and four clients send inputs of 40,000 bytes.
- **Harm:** sound inputs fail, and count towards a suspension.
- **Cause:** by reading, `Pipeline::on_ran` calls `serve_next` only for steps. After a hold, others' inputs fill the batch.
- **Fix:** the input that was left over also goes first after a hold.
- **Cost:** none.
- **Runs:** 3 of 3, and 2 of 2 on the previous build.

Found by the tester of apps and events. `audit/cases/run second_try_is_overtaken_again`
