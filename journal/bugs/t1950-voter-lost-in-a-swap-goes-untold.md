Partly fixed. **T1950: a client behind a backlog is not refused within 2 s if a voter is lost just as it is being swapped out.** Its old inputs go on being served, and nothing is lost.

## How it showed
The simulator found it, in harsh seed 8100000707, which was one of 1,500. A client had 650 inputs waiting on a slow source. A voter died, and a swap that was already due removed it 190 ms later.

## Cause
Promise 10 demands a new input's acknowledgement or a refusal after any loss. Behind a backlog the client learns of a loss only from `lost_member`, which the source sets once a member has been silent for a lease. By then this one was no member.

## Fix
When a member is removed, the source counts it as lost if it has missed a directive, which takes 95 ms. Seed 1835 needed that: its voter died 290 ms before its removal.

## Left to try
One that dies within those 95 ms still goes untold. Count a removed voter as lost unless it has asked to be released within a lease. The loss costs this client nothing, so the refusal would only keep the promise's letter.

## Test
`so_is_the_loss_of_a_voter_that_is_being_swapped_out` is expected to fail.
