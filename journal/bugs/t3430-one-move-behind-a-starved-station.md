Open. **T3430: behind a starved station, sessions still move once for being unheard, and are served more slowly for some seconds afterwards.** Nothing is lost. It is what is left of T2741.

- **How it showed.** In [the run of 600](../the-600-again.md#step-3-the-600), ground machine 10 lost about half of its time from 315 s. Its clients were served 62,000 to 72,000 inputs a second, all that they offered, about 1 s late.
  At 323 s six of its sessions moved. For the next 6 s it was served 760 to 29,000 a second, and its median input was 6.3 s late. It had caught up 9 s after that. Those moves are the run's six longest pauses.
- **Cause.** Not traced. The machine lost 62% from about 324 s, so the moves may not be all of it. A source cannot tell a client that it cannot hear from one whose station is late, until a move has failed to help.
- **Test.** None yet. The simulator's seeds with starved machines bound moves and refusals, but not the rate just after a move.

Found by a model, in the run's records.
