Open. **T3383: after every host's disk has gone back, two recovered crews of one session can each have a source in the same term.** That breaks promise 1's rule that a term belongs to one host. In the one seed, neither crew was confirmed, and the run ends there, so no harm to a client has been shown.

Found by a model, in 1 of 15,500 seeds of the simulator. It has not been tried on real processes, or on `58693543`.

## What the trace shows
1. All eight hosts start on old disks, and both stations restart. The session is recovered twice, by two crews, in different generations.
2. Both invite host 6, and **both add the same identity as a learner**, 17 ms apart. It joins the newer crew.
3. The older crew's source steps down 60 ms later, and its crew elects it again in the term after the *newer* crew's.
4. The newer crew's source hands over, which begins that same term. The two logs now have different entries at one position.

## Cause
By inference from the terms: a host offers one spare identity to whoever invites it. The older source sent entries to that identity, and took the term in its answer for one of its own crew's.

## Left to try
Tie an offered identity to the generation of the crew that invited it, or ignore a member's term if its generation is another. Either changes a rule of safety, so it belongs in the model first.

## Test
`statite sim --seed 83004984 --trace` fails at `1a53a1cf`. Later changes may redraw that seed, and no story shows it yet.
