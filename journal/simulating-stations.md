# Simulating stations

## One imitation of a host

The simulator, the dry run and the stories each had their own log, their own thread for a live copy, and were each about to get a station. `crates/simhost` now has one of each, and the event queue.
The change was checked by hashing the traces of 900 seeds, which stayed the same. The dry run and the stories gained the simulator's checks of the store's contract.

Each of the three still has its own `match` on `Action`. One dispatcher behind a trait was sketched and not built: nearly every arm is a choice of timing, and the three choose differently on purpose.
The simulator draws delays, the dry run computes them from links, and a story stalls things by flags. The trait would have had a method for each arm. The price is that a new kind of action needs three arms. Transfers of bases are not shared for the same reason.

## What counts as a loss

The obvious rule is to excuse any loss once a station has forgotten something and two disks are bad. But a plain power cut makes stations forget 20 ms, and that would excuse going back by minutes.
So the oracle keeps what each station still remembers, and no recovery may go behind that. With "nothing is shown before it is noted", that bounds a loss by what was forgotten.

| Excuse | Now |
|---|---|
| A recovery may wait for ever for a client that has left | Gone |
| A former crew's old disks may cost data | Only if a station's disk is old or empty too |
| So may lost tombstones of a closed session | The same |
| The session may go back behind its service | New. Only if the stations forgot that part, and the confirming source never heard the service. 5 of the first 3,000 seeds did that, each with both stations put back |
| A host may delete the last copy of an acknowledged input | New. Only if no station remembers it, and a crew was confirmed without it |

The two new ones are the price of waiting only 2 s for objections. Before, a silent service or host held the recovery up for ever.

## What it found

- **The 2 s for objections started again at each handover.** A recovered crew nearly always hands over at once, so about 20 of 250 power cuts missed the 5 s, and a session that moved often never reopened. They now count from when the host joined the crew.
- **Replay is not bounded.** A host of a fifth of the speed, at 25 ms a turn, needed over 5 s for a log of 218 entries. Bases are saved by the log's bytes, not by what replaying it costs, so an app with dear turns and small inputs reopens late.
  The check leaves replay out, and its plans have no hosts that are too slow and no steady loss on laser links. Nothing in the product was changed for it.
- With 40 ms hops, a re-formed crew once failed its first election, and tried again only 2.6 s later. That was not traced further.

## The dry run

Stations changed only the instants at which hosts poll, and a test of overload then failed. Over 24 seeds it failed in 4 with stations and in 4 without, so its own seed had been lucky.
The first guess was placement. The cause was the dry run's processor: a job kept the core to its end, so two replays of 1.4 s starved a source beside them. A real run gives each copy 1 ms in turn, and now the dry run does.
Overload is then contained in 23 of those 24 seeds. In 3, a large session is still refused or waits over 0.5 s, which the test forbids. Those were not traced.

Draw 100, at a load of 0.9, is as touchy. It refuses nobody at `bf8c219`, and several sessions at `29a78faf`, with the dry run's stations or without. The two runs part at 98 s.
Six other seeds of the same scenario refused nobody, at `bf8c219` or with stations. In the bad run a source gives up its last near voter 13 s before its fence, and its commits then depend on a full link. That is [T6](bugs/t6-refused-for-good.md).

## Left out

The simulator adds and revokes no station, has no saves or restores, and records no forced close at a station. Its service never answers with a conflict, a postponement or a cut body. A refusal's "saved through" is checked against the history, but not against the marks.
