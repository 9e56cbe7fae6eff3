Fixed. **T2470: a source and its stations could flood each other with notes.** Nothing was lost. Two of 20,000 fresh seeds of the simulator showed it.

## Cause
An effect was waiting for a note that the stations could not give, and a failed turn then cost the source its copy. With no copy it counted no effects, so the note that it wanted never counted as sent.
It sent one to both stations at every poll, and each answer caused a poll, so their number doubled with each round trip.

## Fix
A source wants no more effects noted than it counts as committed.

## Test
`a_source_without_its_copy_does_not_answer_every_answer_with_more_notes`, in `crates/sim/tests/seeds.rs`.
