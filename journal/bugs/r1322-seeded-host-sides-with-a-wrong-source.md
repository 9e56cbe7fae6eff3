Fixed. **R1322: a host that a wrong source had seeded counted as independent of it.** The session then served from the wrong state, and the right ones were replaced.

## How it showed
A tester noticed it by reading, and a story reproduced it. The source's memory is damaged, it seeds another host, and only then does a turn show the damage.
The two agree, and outvote the members that are right. So do a damaged follower and a source that it has seeded.

## Cause
Any host but an entry's author could settle a disagreement by having got past that entry (`protocol/src/member/divergence.rs`).

## Fix
Every state lists the copies that it has passed through, and the entry at which each took it (`protocol/src/provenance.rs`). The list is part of a base, so it follows the state through fetches, delta syncs and restarts.
Two copies outvote a third only if the third has all the past that those two share. No one fault can then be in both and not in it.

Until then the objection is *open*. The member takes nobody's state, and replays from its own base, which settles it if only its memory was wrong.
If it votes, the source emits nothing and replaces no voter. It tells the other members, so that a move ends nothing, and they replay even if they are paused or would wait to load. Learners are no donors while any disagreement stands.

Not chosen:

- **Discount every voter that was seeded.** Under a moving sky that is all of them, so one faulty host would stop each session that it joined. With the lists, a newcomer is outvoted by its donor and any other member.
- **Log a hash of the whole state before a newcomer votes.** A repair gives the vote before the base, and a voter can take pages at any time, so it would not be enough by itself.
- **Wait only 0.5 s for the objector's replay from its base.** That was the first fix, so that one flipped bit in a follower got no client refused. But until that replay ends the two faults look the same, and a wrong state served meanwhile.

## Cost
- Of three seeded voters, one usually has a past that the other two lack. If that one diverges, clients wait, and no voter is replaced, until it has replayed from its base.
  That takes 0.25 s and up to 60 ms for each MiB of state. After 1.8 s clients are refused until it ends, against promise 11. An earlier attempt failed the simulator's seeds 274 and 2058; both pass now, with no new excuse.
  If its base is wrong too, or it dies first, nothing shows who is right. The session then stops until the host returns, or an operator revokes it or empties its disk. It used to carry on.
- Any other divergence of a voter holds outputs for about 50 ms.
- A base has up to about 500 more bytes. Unreleased builds of format 5 cannot read such bases.

## What no comparison can show
Damage that no turn reads, and no sample covers, until every right copy has left the crew. All copies then agree. Outputs also do not wait for replay, so those that a wrong source emits before the objection are delivered.

## Tests
`audit/cases/run R1322` flips a bit in a real source. In `protocol/tests/stories/divergence.rs`, `nor_does_a_voter_that_it_has_seeded` adds restarts, a power cut, a move and the objector's death,
and `nor_does_a_wrong_follower_that_has_seeded_the_source` has the other direction. `one_wrong_copy_in_a_seeded_crew_is_mended_by_its_own_base_or_by_the_others` is the control.
`nothing_is_served_while_the_right_member_replays_a_long_log` has a slow second replay.
