Fixed. **T300: on busy links, learners were added minutes early and dropped again,** which made the links busier.

## How it showed
In the first two minutes of a dry run of `scenarios/europe.toml`, 101 of 231 bases were given up. Of those, 96 had a deadline over a minute away. One session added and dropped the same learner five times.

## Cause
A successor beyond thin links gets its own standby as early as possible, since there would be no time to cross again. A successor also counted as far if other sessions' bases would delay one to it.
So each session on a busy link sent a further base, and a further log for minutes. Whenever the backlog dipped, the learner was no longer wanted.

## Fix
Only thin links make a successor far: parallel ones, or one that is slow for this session's base alone.
The first fix counted only parallel links. That made successors late on a train with links of 35 Mbit/s, which `seeding_fails_only_on_links_that_are_too_thin` showed.

## Tests
`a_busy_link_does_not_bring_the_next_learner_forward`.
