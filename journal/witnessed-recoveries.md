# A recovery that lacks a disk

## The problem
Every commit is on two disks of three. If one is empty, the other two must be believed, and one of them may rightly lag. So a single old disk can then hide a loss ([R1560](bugs/r1560-one-old-disk-passes-for-two.md)).
Stations' marks show it, unless the stations were put back too. The README said that no confirmed bug loses data, and this one did.

## The rule
A station's disk can be changed only while it is stopped. So one bit in its memory says, for each session, that it has run since the announcement or since it accepted a refill. It is then a *witness*.

1. A grant, a copy from another station, or a refill that is refused does not set the bit.
2. A source refills every station that lacks it, once a majority has echoed a stamp from after it heard of that start.
3. A recovery is witnessed if the log holds every mark, no record is lost, and every station with a whole record has the bit.
4. One that is not waits for an operator if a voter's disk was empty, revoked, incomplete or passed over as damaged. The crew stores that, and a later attempt inherits it from any voter's disk, until a confirmation.

## What else was considered
| Rule | Why not |
|---|---|
| Acknowledge on three disks | Every input waits for the slowest voter |
| Connected clients vouch | It passes the case, and misses a client that joined later |
| Wait after every recovery that is not witnessed | Every general power cut would need a person |
| One witness is enough | The other station may have noted alone. The model finds the loss |
| Let a witnessed recovery ignore a client or service that claims more | An earlier, larger model found three ways in which that turns a stop into a silent loss. One is a station that is put back with its memory |

The model (`crates/model/src/witnesses.rs`) also finds a loss if damage does not count, if a second recovery forgets the first one's bad disk, if a grant or a refused refill sets the bit, or if a refill needs only a lease.
With two old stations the rule held in 7.3 million states with two turns, and in 18.6 million with two recoveries, an empty disk and a damaged one. Those searches took five minutes, so the tests have one old station and one late.

## Details that the model leaves out
- The crew stores the *term* of the recovery that lacked a disk, and not a flag. Nothing has to clear it, and a follower that missed the confirmation does not make the next power cut wait.
- A station that has lately lost records cannot tell a first announcement from a repeat, so there only a refill counts.
- The echo also ends a suspected loss that nobody had reproduced. A new source may offer early marks while the last one's lease still runs, and the last one could have refilled an emptied station below them. No majority echoes it any more.
- A save has the same need. It counts as current only once the source shows an echo from after it was first asked, which takes one more look at it.

## Cost
No input waits longer. A restarted station is sent one refill for each session, a heartbeat later than before, and no early marks are offered until then.

## Noticed and left alone
- A host that holds a history which an operator gave up counts as an empty disk.
- So does a third founder that has synced nothing yet, and an emptied voter that has rejoined and not caught up. A power cut of hosts and a station at that moment asks for the word although it harms no disk itself.
  The other two disks are byte for byte those of R1560, so only a creation that waited for all three founders could avoid the first.
- Two hosts' undamaged old disks, with every station that noted more put back, still look like a plain power cut.
