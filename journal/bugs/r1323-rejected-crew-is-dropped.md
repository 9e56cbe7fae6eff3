Fixed. **R1323: a member dropped a committed change of crew that Raft rejected, and went on with the old voters.** No way to cause that is known.

## How it showed
A fixer noticed it in `protocol/src/member/consensus/writes.rs`.

## Cause
A change that goes from one joint crew to another, or swaps voters without one, is rejected by Raft or leaves it with other voters than the crew has. By reading, none of the seven places that propose a crew does so,
and a member begins with a committed crew and applies each later one in order. But nothing checked that, and a member that counted the wrong voters could break every promise.

## Fix
A source asserts that each crew which it proposes can follow the present one (`Crew::can_become`), so every story and seed checks it. A member that meets such a change all the same is sealed, as after a restart.

## Cost
None.

## Test
`a_member_does_not_carry_on_past_a_committed_crew_that_raft_rejects`.

## A related suspicion
A learner can be given its vote just after a fence, before it has synced anything of the new term. That is so, and does no harm. It acknowledges entries only once they are synced, so it counts towards no commit,
and the voter that it replaces is released only when the new crew keeps up. `a_learner_whose_disk_stalls_at_a_fence_is_never_the_second_disk` shows the first.
