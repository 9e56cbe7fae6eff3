Open. **T2200: a new client of a closing session can go for over 2 s with neither service nor a refusal, if the source lags and is then lost.** Nothing is lost.

Found in 1 of 2,000 fresh seeds of the simulator whose hosts limp.

## Cause
The client starts at 6.04 s, while the source's packets are 138 ms late. A close begins at 6.4 s, the client is told that the source is congested, and the source is lost at 6.71 s.
A closing source says that it is congested for 500 ms before it says that it is closing. A new process cannot know what an earlier one's unconfirmed outputs weigh, so `client/emit.rs` takes the congestion for its own doing.
That counts as service, and starts the 1.8 s before a refusal again. A fix needs the source to say why it is congested.

## Test
`statite sim --seed 45000000433` failed when this was found. The seed has since drifted. The story `a_new_process_is_refused_within_2_s_if_the_hosts_are_lost_just_after_a_close_has_begun` is expected to fail.
