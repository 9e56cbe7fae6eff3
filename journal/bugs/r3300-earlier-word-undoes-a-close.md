Open. **R3300: a session that was closed by force serves again, on an operator's word that was given before the close.**

- **Promise.** A closed session never runs again. "Outside it" says that undoing a close takes `--accept-loss`. The word that disks are current covers only closes [up to that moment](../../docs/stations.md#the-word-that-disks-are-current).
- **Trigger.** That of [R2901](r2901-grant-ends-an-old-stations-doubt.md), if the recovery out of range had needed `add-stations --disks-are-current`. The crew is then frozen, and closed by force at both stations. One station returns on an old disk and the other on an empty one, and the host overhead restarts. The crew wakes, and acknowledges an input.
- **Cause.** `Confirmation::seed_mark` (`crates/protocol/src/source/confirmation.rs`) sets `needs_no_mark`, and nothing clears it. A source that is out of range keeps its `Confirmation`, so `marks_agree` passes over `may_have_ended`. It asks for grants again, and those end the stations' doubt.
  A running session's word lasts only until the stations restart (`Stations::vouch`). By reading, a `waiver` from `resume --accept-loss` lasts too long in the same way.
- **Brought in by a fix?** No. R2901's fix left this way open, and `58693543` fails the case too.
- **Suggested fix.** Store each station's `StartId` with the word. In `read_marks`, drop the word and the waiver if `may_have_ended` is true and some station has another start. It has not been tried.

Found by a model, by reading R2901's fix. In the control the recovery needs no word, and the session then waits for an operator.

    audit/cases/run R3300
