*This is about commit `b38d524f`, which [was never released](README.md).*

# A queue for each service

## The problem
An app had one service, one method and one queue. A photograph that took a minute held up a work order, and nothing could say that a call was taking too long.
Restores, recoveries and stations all reason about effects by one rising number, and [the rules for repeating a call](../repeated-calls.md) had to hold for every service.

## Numbers
| Option | Verdict |
|---|---|
| Each service counts its own | No service sees a gap. But a station's last effect, an ancestor's count, the last rejection and the app's own handle would each become a map, and an ancestor is part of a session's id |
| The service in a number's high bits | The same maps, and a fact hidden in a field |
| **One numbering, and a queue for each service** | Chosen. The others were reasoned about, not built. Stations, ancestors and keys did not change. A service sees gaps once its app has a second one |

The service without a name is one of those queues. The migration puts old effects there, and a state that has only such effects keeps its old digest.
A service's position used to be compared with an effect's number. It is now compared with a count of that service's effects.

Two things were nearly missed, and were found by reading:

- A source that is elected has heard of no service yet, but must doubt conflicts at all of them. So it keeps one more `Attempts`, for every service that it has not met, and copies it at first use.
- A log that has lost its end may have no effect for a service that the lost end called. So an app's first turn, and each upgrade, tells the ledger its services, and a recovery asks all of them.

The source's own note of a call in progress turned out to repeat what `Attempts` knows, and is gone.

## Deadlines
| Option | Verdict |
|---|---|
| End the call, and answer with an error | The service may still apply it, after the next one. That is O149 again |
| An answer with a special status, and then the real one | An app that tests for a status below 300 would take it for success |
| A timer in each SDK | Three versions, and it needs ids that are the app's |
| **An event of its own** | Chosen. It runs by the app's clock, so it survives moves like a timer |

Giving up is a separate step, and is logged. A restored copy must not call such an effect after later ones, which is what the record of rejections is for, so it is entered there.
Nobody knows whether the service applied it. So that service's digest can no longer be checked: its position still shows a loss if it counts too many, but no longer proves that there was none.

## Left alone
- A rejection at one service holds up calls to all until a station has recorded it, which takes one round trip.
- The last 256 rejections are kept for all services together. A restore that cannot be sure is refused, as before.
- A service that is silent for 30 s moves the session, even if the others answer.
- `session show` names only the call that has been stuck for longest.
- Forwarders carry only messages between hosts, and needed no change.
