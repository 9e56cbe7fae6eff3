*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T421: a late message from the old source could split a vote,** so that service came back after 1.5 s.

## Cause
Raft makes a follower of any member that hears its term's leader. One that was asking for pre-votes then forgot them, and granted its rival's. One that had granted a pre-vote refused the real vote.

## Fix
The first ignores messages that later ones have overtaken. The second ignores the old source for 50 ms.

## Tests
`nor_does_it_end_a_pre_vote`, `a_source_whose_messages_come_back_at_any_point_of_an_election_costs_no_second_one`.
