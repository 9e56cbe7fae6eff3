Fixed. **O2662: a planned handover could cost a watcher that kept up a second of video.**

Found by a model, on real processes at `58693543`. With key frames of 120 kB on a link of 10 Mbit/s, about one move in seven dropped one, and so the 20 to 30 that depended on it.

## Cause
A new source started with only the last 40 ms of transient outputs, and the client drops the old source's pieces when the stream changes.

## Fix
The fence says which output each watcher has last had whole on each track, and the successor carries on after that. Members keep 0.4 s of them anyway. After an election it is still 40 ms.

| Not chosen | Why |
|---|---|
| Those numbers in the hello | It is up to 100 ms old, so more would be sent twice. And every hello would grow |
| Always start 0.4 s back | At 5 Mbit/s that is 250 kB of repeats after every move |

## Cost
It needs version 7, and a few bytes in the fence for each watcher and track. A frame that was half sent is sent again whole.

## Tests
`audit/cases/run O2662`, which makes 100 moves, and the story `a_frame_that_is_on_its_way_at_a_planned_handover_arrives`. Earlier forms of it passed without the fix: the stream's window holds 100 ms of the link, and the story's link drops nothing, so only a longer frame is at risk there.
