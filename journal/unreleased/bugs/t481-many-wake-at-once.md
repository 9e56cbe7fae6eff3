*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **T481: all of a site's parked sessions may wake together, and nothing spreads them out.** This follows from the design, and has been run only with twelve small sessions.

A station's restart wakes each within 15 s, since the station can vouch for a recovery only once it has had a note. Each then sends a base back to the site as urgently as if a client were waiting.
Far donors start at half of a path, so more than two on one link queue ahead of live traffic until they back off. A client that returns meanwhile may wait for longer than 5 s.

A session that only a station has woken could send its note and park again where it is. Failing that, its base could be paced.
