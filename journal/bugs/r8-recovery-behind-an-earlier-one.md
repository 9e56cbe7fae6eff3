Fixed. **R8: a second recovery served from older state while its client still took acknowledgements from the lost history.** It needed disks put back to before an earlier recovery, and a lower term.

## How it showed
Found by the independent review of `171906a`.

In 5 of 16 trials of a story.

## Cause
A hello counted as complete if its client had heard of any term as high as the recovery's.

## Fix
Terms no longer shut anything out. A client begins a new round when it hears of a recovery, and takes only emissions that repeat its round. Its hello counts only if it names this very recovery.

## Cost
Hellos and emissions gain a round.

## Tests
`a_client_that_knew_an_earlier_recovery_takes_nothing_from_the_lost_history_after_it_has_confirmed`, which was the first case, passes all 16 trials.
In the model, `a_second_recovery_may_draw_a_lower_term_than_the_first` finds the race in 12 steps under the old rule.

## Attacks
The first case is here with its demand unchanged, and the model's tests find the race under the old rule. Second recoveries that follow a first before it has copied its log did lose inputs, for other reasons:
see [R14](r14-unreadable-uncommitted-entry.md). Nothing was found against the rounds, in reading them or in 26,000 fresh harsh seeds.
