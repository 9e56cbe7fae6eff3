Fixed. **O901: An original acknowledges inputs after its copy has taken over.**

Found by a review of the code and the journal, and then reproduced. It also made an older case fail by chance, with "both serve".

## How it showed
`restore --original-will-never-run` succeeded while the crew was only out of reach.

1. The crew logged an input before it heard from a station. That input was acknowledged, and the owner lacked it.
2. The same happened with the copy under the original's name.
3. One station was down only while the original's record was written. Later the other was down, and both sessions served.

## Cause
1. A station noted the original again once its log had the new owner. That note covered the earlier inputs too.
2. Recording the original as closed lifted the station's refusal as well.
3. The flag skipped a silent station, even at the new owner's site.

## Fix
Hosts no longer derive `Facts::logged_epoch` from a log. Only the operator sets it, on seeing a confirmed log agree to the new owner.
Otherwise stations note nothing of the former owner, closed or not, until a later epoch names it. Its source refuses clients, and answers operators without a note.
Every station of the new owner's site must answer, and is also given the earlier takeovers there.

Marking the takeover in the log would have changed the stored formats. Only stations need to know of it.

## Cost
Clients of such a session do not get outputs that no station had noted. If it owes an effect that none had noted, it needs `close --force`.
The flag still skips the silent stations of another site, as `docs/saving.md` says.

## Test
`audit/cases/run original_acknowledges_after_a_takeover`, and the story `an_input_that_was_logged_after_a_takeover_is_acknowledged_only_if_the_state_is_taken_back`.
