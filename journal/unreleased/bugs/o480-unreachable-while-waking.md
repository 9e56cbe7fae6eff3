*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **O480: a client of a waking session is sometimes told `unreachable` after `waking`.** Nothing is lost, and it is served as soon as it would have been.

It showed in 1 of the last 12 runs of `benches/parking/run.py wake --mib 256`, most often with `--lose source`.

The likely cause: hosts stop saying `waking` once the waking is logged, and the new source emits only after a commit over the long path.
The client's `recent_hint` expires in between. A longer life for that one hint should cure it. The simulator demands that every reason is true, so it must be run on the change.
