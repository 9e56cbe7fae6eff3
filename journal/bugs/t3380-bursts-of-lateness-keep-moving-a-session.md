Fixed. **T3380: a client's machine that is late in bursts moves its session at nearly every burst.** That is 7 to 13 moves in 150 s, where promise 9 allows three. Nothing is lost.

Found by a model, with a sweep in virtual time.

## Cause
A source counts futile moves, and stays for 30 s after one. But 3 s without a complaint cleared the count, even if the complaint had gone on long after the move.

## Fix
A complaint that a source hears itself, once it has served for 0.6 s, proves the last move futile. The stay is then 60 s, and only as long a calm clears the count. [The journal](../moves-at-the-limits.md) has the numbers.

## Cost
For that minute, a session whose source's own ground link becomes late stays there, as long as its client gets something. One that gets nothing still leaves within a second, after a calm of 6 s.

## Test
The story `a_starved_ground_moves_its_session_no_more_than_promise_9_allows`.
