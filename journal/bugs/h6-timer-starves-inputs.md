Fixed. **H6: a timer that was always due starved every input.** A tick that fell behind, or `setTimeout(step, 0)`, stopped the session's inputs for good.

## How it showed
Found by the independent review of `171906a`.

`timer_starves_inputs.py`: with ticks of 12 ms every 10 ms, no input was served in 40 s.

## Cause
A batch ran due timers first, up to 64. It also ends after 30 ms or at its size, and slow or talkative timers reached those limits first, in every batch.

## Fix
If timers ran in a batch that ran out of time or bytes, the next batch runs its events first (`Machine::next_event`). If the events fill that one, timers go first again, so neither can starve.
A batch was also sized by what the last turns cost, which would have let in one input for each 30 ms of ticks. While a timer is behind, a batch is given all the events that it may hold.

## Cost
Under overload, a due timer can wait for one batch of events. No format changes.

## Tests
`a_timer_that_fills_every_batch_takes_turns_with_the_inputs`, in the protocol's stories, for both limits. It failed without the fix. The script now prints that the input was served between the ticks.

## Attacks
The first script was run on a release build, and the input was served. The code was read, and nothing else was tried.
