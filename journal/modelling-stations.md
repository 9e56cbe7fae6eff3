# Modelling stations

## The problem

The first model of stations treated a running crew as one step. It had no elections, leases, owners or saves, so "the mark is the source's commit" and "stations record endings" were only reasoned.
Putting all of that in one model was not tried: the ground model alone has a million states at two turns and two recoveries. There are three small ones instead, and `ground` assumes what `marks` checks.

## What they found

| Rule | The counterexample without it | Flaw |
|---|---|---|
| A note names a commit of the source's own term, or the position of the fence that it took | Term 2 commits an entry of term 0, and shows only that. With that entry as the mark, a dead log that ends in term 1 outranks it and lacks it. This is figure 8 of the Raft paper | `NoteTheLedger` |
| It does not name the source's term with the fence's index | No disk has that term yet, so a power cut would need an operator | `NoteTheSourcesTerm` |
| An answer releases only its own rank, and marks only rise | Late packets | `ReleaseOnAnyAnswer`, `KeepTheLastNote` |
| Two crews never share a generation | A former crew and the real one are both granted it, and neither is shut out | `GrantTwice` |
| A forced close or a new owner stops notes as well as grants, at every station | Either station may note, so a crew that is cut off serves on through the other | `NoteAfterAnEnding`, `DiscardAtOneStation`, `OwnerAtOneStation` |
| A save without a source needs every station | The first design let both a save and a close do with any one station. They need not pick the same | `SaveAtOneStation` |
| A recovery reads a station's facts after that station's grant | A close can be recorded in between | `ReadBeforeTheGrant` |

The real station does not remember whom it granted a generation. It relies on generations being drawn at random from a large range, where the model refuses the second crew.

Revoking a station is no worse than emptying its disk, although a source with an old configuration goes on noting there: a loss still takes two bad disks as well.

## One log is not enough

The idea was that a station which has not restarted since it last heard the source has forgotten nothing, so one log that holds its mark could do. It would reopen a session that has lost two disks. It fails twice.

1. What the station heard may be a late note from before its restart (`TrustStationsThatHaveHeard`). A nonce would mend that.
2. With that mended (`TrustStationsThatHaveHeardAfresh`), the one log can be a former member's, while the real crew runs. The station grants, is put back *afterwards*, and notes the real crew again. That is a fork from one bad disk, the station's.
   Today it takes two of the hosts' disks as well. Re-forming from one log also overwrites the others before any station has been asked.

A narrower form was not modelled: every host of the crew answers, two with empty disks. Those two could have held the tombstones that lead to the real crew, so it would rest on the station alone too.

## Size

The first tests took up to 77 s each on a busy machine. Hosts of a stopped crew are interchangeable, and searching one order of their disks cut the slowest to 14 s. Five tests also went from two turns to one. The slowest now takes 9 s.

Larger bounds, with `explore_ground` or the earlier tests. Every property holds in each:

| Bounds | States |
|---|---|
| Two turns, a move, two recoveries, a late note, two power cuts of the station | 887,024 |
| Two turns, a move, two recoveries that may draw one generation, two bad disks; only losses were checked | 1,008,984 |
| Two turns, a move, one bad disk, and a station that is put back, emptied and loses power | 650,350 |
| Two turns, a move, two recoveries, three bad disks | 3,209,118 |
| Two stations, two turns, a close, two recoveries, two bad disks, a late note | 3,518,476 |
| Two stations, one put back and one revoked, two turns, a move, two bad disks; the stated residual loss is allowed | 7,055,272 |

`marks` has up to 271,362 states in its tests, `endings` 36,036 and `converted_closes` 245. No station forgets in `endings`, and no model has names or the refilling of a station.

The model of recoveries that hosts and clients decided went with its rules. `2f99873f` is the last commit that has it.
Four of its rules still hold: clients' rounds, unreadable logs, seals, and a returning disk that stops a crew. `objections` has those, with late clients and saves of what was left out, for stations that have forgotten everything.
It has 1,832,186 states at two entries and two recoveries. Its checks of seals and of unreadable logs say little more than the rules themselves.
