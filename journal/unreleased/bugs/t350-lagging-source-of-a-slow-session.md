*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **T350: if a source suddenly lags by 150 ms, an input can wait up to 0.7 s,** where `limping.toml` allows 0.5. Nobody is refused.

It showed in 5 of 24 dry runs of that scenario with four sessions, mostly in a session with 15 long turns a second. The one full run on real processes did not show it.

Such a session's election timeout is long, because its messages are far apart, so the lag causes no election. The source then needs a round trip of 300 ms to learn that its followers are well, and its fence takes another 150.
A fence without that knowledge would move every session whenever all links lag. Followers could instead stand sooner once they have pinged each other. That has not been tried.

`audit/cases/run T350` is expected to fail, for the lag and for a cut link to the ground. It was first seen with:

    statite dry-run scenarios/limping.toml --seed 15 --set "sessions=[{site='north',count=4,mix={busy=0.25,long-turns=0.25,light=0.25}}]"
