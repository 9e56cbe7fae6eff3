Fixed. **T3341: once a session has been saved with `--unrecorded`, a plain close takes back an earlier `close --discard-unsaved`, and the session stops as `unsaved`.** Nothing is lost.

- **Promise.** 163: a close goes on by itself, and may be repeated. The first command says "It will close by itself then", and that `statite session close ID` "tells whether it has closed since".
- **Trigger.** At version 7, a session is saved with `--unrecorded` while a station is silent. At any later time it is closed with `--discard-unsaved`, and the wait runs out, as when its service is down. The operator then runs the command that was advised.
- **Harm.** The session is not deleted and keeps its name, until `--discard-unsaved` is given again. By reading, the API's `DELETE` does the same.
- **Cause.** Hosts list that save for good, so every plain close logs `Saving::Through(0)`, which replaces `Saving::Unwanted` in `LifeCycle::log_saving`. The two earlier records of such a save are cleared when it is logged or given up.
- **A fix brought it in,** that of [R2762](r2762-close-elsewhere-ignores-an-unrecorded-save.md). `58693543` passes the case.
- **Fix.** `LifeCycle::log_saving` keeps `Saving::Unwanted` against `Through(0)` once the session takes no inputs. `Source::log_save` had that rule for one caller, and has lost its copy. A save that is finished later, or `close --save`, still takes the discard back.
  Skipping the note in the command was the other course. But the command cannot see whether the log has a discard, and without one the note is what keeps the data.
- **Cost.** A `session save` that begins after a discard no longer holds the close up until it has finished.

Found by a model. In the control every station answers the save.

    audit/cases/run T3341
