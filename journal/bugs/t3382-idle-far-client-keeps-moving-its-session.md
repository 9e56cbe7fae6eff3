Fixed. **T3382: an idle client with a round trip of over 0.6 s to every host moves its session every 10 s.** Promise 9 allows one move a minute. Nothing is lost.

[The judge of moves](../one-judge-of-moves.md) had left this alone. A tester, a model, then saw four or five moves in 30 s with a round trip of 0.8 s, where `58693543` made none.

## Cause
A source must leave a client that gets nothing, and tells that by its hellos: the term, acknowledgement and output in them stand still. So they do if the client has nothing to wait for.

## Fix
After a futile move, that time counts only while the client lacks something: word of the present term, an acknowledgement, or an output. A complaint that comes after a calm counts as before.

## Cost
Such a client still costs one or two moves, and then one after 60, 120 and every 240 s. If it stops hearing its source meanwhile, that shows only with its next input or output.

## Test
The story `late_links::so_does_an_idle_one`. The tester's workload was not run again.
