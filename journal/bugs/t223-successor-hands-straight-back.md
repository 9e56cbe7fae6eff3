Fixed. **T223: a successor whose copy stalled for 50 ms at the fence handed the session straight back,** which undid an operator's move.

## How it showed
Once in `a_session_survives_a_move_and_then_the_loss_of_its_source_and_that_disk` on a busy machine. In the overload of [R4](r4-repair-waits-for-the-app.md), a session went round all three voters within 100 ms.

## Cause
The winner of an election hands over at once if its copy is not hot. The same rule applied to a successor, although that was hot a moment before. The old source always looks hot, since no turn has run since its own.

## Fix
A successor that has a copy is given 250 ms. R4's overload was not run again to see whether that ends its round of handovers.

## Cost
A successor that really is stuck pauses its clients for 200 ms longer.

## Tests
`a_successor_whose_copy_stalls_at_the_fence_hands_the_session_back_only_if_that_lasts`.
