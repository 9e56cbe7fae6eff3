Fixed. **T17: with no fault, a session could not grow for as long as another on its host had no hot follower.** It was refused, and nothing was lost. An attempt at [T7](t7-refused-without-cause.md) brought this in.

## How it showed
Found by a tester of that fix. Under a limit of 72 MiB, a busy session of 16 MiB had only followers that interpret. Another on the same source grew to 24 MiB, which fits with room for a cut.
The host said that it could not spare 24 MiB, and the client had no answer in 20 s. The build before answered at once.

## Cause
A small app with no hot follower kept a checkpoint. That is charged to the host's memory, but admission did not count it, and nothing made it give way. A checkpoint had lasted only for 5 s after a failure before.

## Fix
The attempt is undone, so a checkpoint is again kept only after a failure. Making it give way was not tried.

## Cost
T7's first failed turn again refuses clients if no other host has a hot copy, whatever the state's size. That needs an app that fails, and ends when the source has replayed.

## Tests
`audit/cases/run T17` is the tester's case, and a control in which the followers keep up. The story `a_source_with_no_hot_follower_keeps_no_checkpoint_before_a_failure` fails with the attempt in place.

## Attacks
The code is as it was before the attempt, and the finder's case passes with its wait of 20 s. A tester found the case here not as strict, since it waited 60 s and has no control. It now waits 20 s (`a70bb72b`), and has a control.
An engineer who did not make that change found it **stricter**: only the wait differs, and it is shorter.
A tester found the case unchanged by the addition of its control, and both passed.
