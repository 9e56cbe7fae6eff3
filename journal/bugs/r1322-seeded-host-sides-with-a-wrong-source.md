Partly fixed. **R1322: a host that a wrong source had seeded counted as independent of it.** The session then served from the wrong state, and the right ones were replaced. It is fixed while that host is a learner.

## How it showed
A tester noticed it by reading, and a story reproduced it. The source's memory is damaged, it seeds a learner, and only then does a turn show the damage. Both other voters object.
It has not been shown with real processes.

## Cause
Any host but an entry's author could settle a disagreement by having got past that entry (`protocol/src/member/divergence.rs`). The objectors took the learner's state, and the learner could take their votes.

## Fix
While a disagreement stands, a learner is no donor and outvotes nobody. One that has a base gets no vote until a voter other than the source has got past the entry.

## Still open
If the seeded host already votes when the damage shows, it and the source outvote the one member that is right. That looks exactly like one member whose base is wrong, or whose engine is faulty, beside two that are right.

Both could be stopped by discounting any voter that got its state from the author. But under a moving sky every member has its state from another. One faulty host would then stop each session that it joined, which is far likelier than this. So that was not built.
Left to try: compare a hash of the whole state with a second voter's at the base's position, before the newcomer may vote.

## Cost
A session whose two followers are both wrong, beside a right source and learner, now waits for an operator. So does one with one objector and one dead voter.

## Tests
The stories `a_learner_that_a_wrong_source_has_seeded_does_not_outvote_the_other_voters`, and `nor_does_a_voter_that_it_has_seeded`, which is expected to fail.
