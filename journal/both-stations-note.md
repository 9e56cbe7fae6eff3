# Both stations note

A headset's station used to note each message as it passed, and to sync later. So that station was the only witness of up to a second of inputs, and its last 20 ms were on no disk.
One old disk there, or a plain power cut, hid a rollback of the hosts ([R901](bugs/r901-one-station-hides-a-rollback.md)).

## Options

- **Chosen: the source holds every message until each station has synced its mark.** Effects and plain clients took that path already, so the other path was deleted. It adds a round trip to the ground and a sync.
  [The round trip alone was measured earlier](what-stations-cost.md) at 6.5 ms.
- **The headset's station asks the other over the site's network.** That would save the round trip. Stations have no open port and no address for each other, so it needs a new link and a fallback for when that is cut. It was not built.
- **Send the note beside the append.** A mark can then be ahead of every log, so a power cut needs an operator. The model refuted it.

## When one station is enough

The wait for the second station starts when the first has answered, and not when both were asked. Otherwise a slow uplink would make both late, and the first answer would be the only note.

It lasts 200 ms, which allows four requests. A wait of 40 ms would have kept the former limit on a client's delay, but one lost datagram or one slow sync would then have left a single witness.
Clients search for another host after 250 ms, and report a refusal after 1.8 s.

A late station is not waited for again until it notes again. A successor is told which are late, so a handover does not wait. A source that wins an election waits once.

## What else it showed

A source told overload from a backlog by whether its queue stayed within a tenth of its longest. With the longer round trip, back-pressure made a full queue swing by more, and a slow host kept its session for 2 s longer.
It now also counts as saturated if its clients have a tenth more inputs waiting than before.
