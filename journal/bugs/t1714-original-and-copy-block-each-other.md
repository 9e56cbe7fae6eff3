Fixed. **T1714: after hosts go back to backups, a copy and its suspended original each make `resume --accept-loss` of the other fail.**

- **Promise.** sessions.md: `resume --accept-loss` reopens an `unconfirmed` session.
- **Trigger.** The original has moved since the backup, as it does under a moving sky. Unlike in O1610, the stations have lost nothing.
- **Harm.** Nothing more is lost, but the copy stays stopped until the original is closed by force. `--copy-will-never-run` and `close --save` do not help.
- **Cause.** `SessionSurvey::may_run` counts `BehindStations` as able to emit without an operator, so `ensure_no_other_copy_runs` refuses both.
- **Runs.** 3 of 3. In the control the original does not move.

Found by the tester of the operator's tools.

    audit/cases/run original_and_copy_block_each_other

## Fix
[The rule of O1610](o1610-suspended-original-blocks-its-copy.md) also holds for a session that is behind its stations.
