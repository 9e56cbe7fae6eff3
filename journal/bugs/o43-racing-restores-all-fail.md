Fixed. **O43: two restores that raced could take the state from each other until both gave up.**

## How it showed

Found while fixing O39.

In 2 of 70 runs of `of_restores_that_race_one_serves_and_the_next_round_takes_over_from_it`, no restore succeeded. Two waited for 20 s, and left their copies `restoring`.

## Cause

This was found by reading. While its record was pending, a command searched for the owner again. If a rival had taken the next epoch, it asked for the one after, and the rival did the same.

## Fix

A command asks for one epoch only. If the state has passed beyond that to another session, it has lost. So the command that is recorded last succeeds.

## Cost

A command that loses to one which is then cut short has to be repeated.

## Tests

That test shows the bug only by chance. The case `restores_take_turns` holds each of two restores while the other takes a step. Without the fix both gave up.

## Attacks

The first test was run 195 times with the fix, and never failed. A tester then wrote the case, in which one restore succeeds and serves.
