# A dead station, and a slow one

## The problem

Nothing is shown until [both stations have noted it](both-stations-note.md), and a source waited 200 ms for the second. Once [a host's death cost under 100 ms](fitting-timeouts.md), a station's cost twice that.
A source that was elected while a station was down paid both, since only a fence passed on which stations were late.

## What the wait protects

While a station is late, the other's disk is the only witness of what is shown. The models let a source call a station late at any time, so no rule of safety depends on the 200 ms.
But the wait decides how often there is one witness, and the promise is that there are two while both stations answer.

## Options

- **A shorter wait, or one that is fitted to recent answers.** An answer waits for the station's sync. A disk that stalls for 60 to 200 ms would leave one witness, and a power cut during that stall is just when the second is needed. Rejected without a run.
- **An early answer to every note, before the sync.** It doubles the stations' packets in order to help in a rare case. Rejected without a run.
- **Chosen: ping a station that holds the session up.** It answers at once, with no sync. One that answers keeps its 200 ms. With no fault the second answer comes within a few milliseconds of the first, so no ping is sent.

The first ping leaves after 12 ms, and three more follow as far apart. Those three also go through other hosts in range, so one cut link is not taken for a death. The last is given as long as the other station took to answer.
So a station is still asked four times. Pings are counted and not timed, so a stall of the source does not count against a station. On an unsteady host they are further apart, as its election timeout is longer.

Each directive lists the late stations. The winner of an election takes the list if it is under 1 s old. A station on it that has come back is waited for again after its first timely note, as after a fence.

## What each part gains

In stories, with hops of 4 ms:

| Part | Before | After |
|---|---|---|
| Pings | A station's death adds 200 ms | It adds about 60 |
| The list in each directive | An election beside a dead station pays that wait again | It costs no more than with both stations |

With real processes, two sessions at the reference rate met four deaths of a station, two of them their own. That was one run of each build, on four cores of a busy machine.
The worst input took 123 ms, against 283 at `1795fee3`, and the usual one 19. At p99 it was 35 against 157.

In another such run, a source that was killed beside a dead station cost 0.24 s:
a voter that was out of range had the longer log, won, and handed over.

## Cost

A station whose process, or whose every link, is silent for 60 to 200 ms now counts as late for that time. It used to be waited for. No source can tell that from a death.

## Left alone

An idle session finds a dead station only when something next waits for it, and pays the 60 ms then. Sessions on one host do not share what they have found.
