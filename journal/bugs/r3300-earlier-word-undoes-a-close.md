Fixed. **R3300: a session that was closed by force serves again, on an operator's word that was given before the close.**

- **Promise.** A closed session never runs again. "Outside it" says that undoing a close takes `--accept-loss`. The word that disks are current covers only closes [up to that moment](../../docs/stations.md#the-word-that-disks-are-current).
- **Trigger.** That of [R2901](r2901-grant-ends-an-old-stations-doubt.md), if the recovery out of range had needed `add-stations --disks-are-current`. The crew is then frozen, and closed by force at both stations. One station returns on an old disk and the other on an empty one, and the host overhead restarts. The crew wakes, and acknowledges an input.
- **Cause.** `Confirmation::seed_mark` (`crates/protocol/src/source/confirmation.rs`) sets `needs_no_mark`, and nothing clears it. A source that is out of range keeps its `Confirmation`, so `marks_agree` passes over `may_have_ended`. It asks for grants again, and those end the stations' doubt.
  A running session's word lasts only until the stations restart (`Stations::vouch`). By reading, a `waiver` from `resume --accept-loss` lasts too long in the same way.
- **Brought in by a fix?** No. R2901's fix left this way open, and `58693543` fails the case too.
- **Fix.** A recovery's word or waiver now lasts as a running session's does. It is dropped if a record is lost, every station is in doubt, and none is still in the start in which it was given. A station that has kept running has any later close.
- **What the model added.** `crates/model/src/words.rs` has this rule and R2901's, and holds in 399,956 states. It shows that both fail if the stations return one after the other. The first then gets a grant, on an answer that the second gave before it lost its record, and that ends the first one's doubt.
  So no grant is asked for until every station has answered since the last was found in doubt (`Stations::is_outdated`). That way was not tried on real processes.
- **Wrong guess.** A word can come before the site has any station, and a story showed that it was then dropped at once. Such a word now counts for the first station that answers.
- **Cost.** One more reading of a station in a recovery, during the time for objections. An operator must speak again if every station restarts between the word and the first turn, while a record is lost.
- **Left.** A source that is frozen from such an early word until after a close, and the loss of both records, still takes the word. The model delivers each grant at once, so it says nothing of one that is in flight across a station's restart.

Found by a model, by reading R2901's fix. In the control the recovery needs no word, and the session then waits for an operator. `source/stations/tests/confirming.rs` has a unit test for each rule.

    audit/cases/run R3300
