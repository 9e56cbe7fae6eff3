Open. **T3341: once a session has been saved with `--unrecorded`, a plain close takes back an earlier `close --discard-unsaved`, and the session stops as `unsaved`.** Nothing is lost.

- **Promise.** 163: a close goes on by itself, and may be repeated. The first command says "It will close by itself then", and that `statite session close ID` "tells whether it has closed since".
- **Trigger.** At version 7, a session is saved with `--unrecorded` while a station is silent. At any later time it is closed with `--discard-unsaved`, and the wait runs out, as when its service is down. The operator then runs the command that was advised.
- **Harm.** The session is not deleted and keeps its name, until `--discard-unsaved` is given again. By reading, the API's `DELETE` does the same.
- **Cause.** Hosts list that save for good, so every plain close logs `Saving::Through(0)`, which replaces `Saving::Unwanted` in `LifeCycle::log_saving`. The two earlier records of such a save are cleared when it is logged or given up.
- **A fix brought it in,** that of [R2762](r2762-close-elsewhere-ignores-an-unrecorded-save.md). `58693543` passes the case.
- **Suggested fix.** `Source::log_save` already has the rule: `Saving::Unwanted` stays once the session takes no inputs. Let the close ask for that, or skip its note if the session has stopped and only hosts outside its log remember the save.

Found by a model. In the control every station answers the save.

    audit/cases/run T3341
