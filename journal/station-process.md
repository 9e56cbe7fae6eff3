# The station process and its disk

`statite_protocol::Station` decides what is noted and granted. This entry is about what surrounds it.

## How operators reach a station

The plan was an address for each station in the cluster file. But `keys new --hosts …` has to make two stations a site with no further step, and knows no address on the ground.

| Option | |
|---|---|
| Guess loopback ports | Right on one machine, and silently wrong on any real cluster |
| Require `--stations IP,…` | A further step, with two addresses for each of hundreds of sites, and each site must accept connections |
| An optional address, and a relay without one | Two ways to do one thing |
| **Only a relay, through a host that the station has dialled** | Chosen. A site's link is its dish, so a direct call would cross the same satellite |

The host keeps no state for this: the number of the operator's connection travels with the call. The cost is that a station is out of reach while no host over its site answers,
and that `status` cannot say why a silent one is silent. Only questions that change nothing go to many hosts at once. The call itself goes through one, so that it is not repeated by design.

## How a host knows that a client is at a station

A source may send unnoted messages only to a client whose station will note them.

- A flag in `Hello` would let any holder of a token see what no station has noted.
- The station could name its clients on its own connection. But several connections may hold one token, and a host answers whichever spoke last. So the claim must be tied to a connection.
- Unnoted messages could all go over the station's connection. That puts a second thread in the way of every message. It belongs with a design that has one connection for all sessions.
- **Chosen:** the station's key signs a value exported from the client's own TLS session, as a renewal does. The host looks again just before it sends. Until the proof arrives, the client is served as any other.

[A shared connection](one-tick.md) has since replaced that proof.

A headset's thread takes the station's lock, notes, and writes the record itself. Queueing the write for another thread was rejected: a second headset could then pass on a mark that was not written yet.
A station whose sync hangs would starve its own headsets, although the other station is well. So it closes their connections, and opens the next ones without the proof.

## The disk

A note must be with the operating system at once and synced later, by another thread.

- The hosts' log writes whole sectors directly, from a thread of its own, and syncs each frame. It has no "written and not synced" state to return in.
- An embedded database was not tried. One that discards a torn tail does not say whether that tail had been synced, which is the difference between damage and a power cut.
- A fixed slot for each session would need no compaction, but records vary in size, and a torn write would destroy a grant that had been synced.
- **Chosen:** append whole records. After each sync, the header is rewritten with the synced length, and is not itself synced. So it can lag and never leads, and a truncated file shows too.

At first every note wrote the whole record, name and crew included. Marks that have only risen now share one frame for each write, at about 22 bytes each.

Compaction switches to the new file first, and then copies 1,024 records at a time between other writes. Since the latest record wins, their order does not matter.

After damage there were three choices. Refusing to start turns one bad sector into a site that cannot recover. Dropping the earlier records forgets marks that could still refuse a rollback.
Keeping them as they are lets a mark that is known to be stale confirm one. So they are kept, and lose `is_relied_on`.

## What went wrong

- The list was first `[[book.stations]]` tables with `site = "farm"`. Tests that add a site replace the first `"farm"` in the file, and broke. Scripts would too. It is now `["farm/1", "farm/2"]`, as in commands.
- `add-stations` first signed the new list and then told the operator to start the stations. Its first case showed clients refused meanwhile: once a site lists a station, nothing is shown without a note.
  That would have stopped a whole fleet until every machine was set up. It now lists only stations that already answer.
- A call was tried through two hosts that said they were connected. When a plane sets, more than two are wrong about that: [O203](bugs/o203-station-called-through-a-set-host.md).
- The upgrade first seeded marks and then added stations. But a source that lists no station cannot know that none has a later mark ([O202](bugs/o202-backup-from-before-stations.md)), so stations now come first.

## Two processes with one credential

They replaced each other's connections seven times a second, and either could grant what the other would refuse ([O162](bugs/o162-two-stations-share-a-credential.md)). Only the last option was built.

| Option | |
|---|---|
| A host keeps the first connection while it answers | Hosts rise all the time, and each would choose for itself |
| The process that is replaced ends itself | It may be the one that knows more |
| Each disk has an identity, which the other station lists | A copied disk has it too, and a recovery would wait for ever for a disk that was emptied |
| **A host sends everything to both, and asks neither for a grant** | Nothing is stored, sessions are served throughout, and the two differ by a second of notes at most |

A host tells a restart from a second process by probing the earlier connection for half a second. So a station that restarts during a recovery delays its grant by that much.
A process that no host hears during a recovery is to the hosts a disk that was put back, which [the fault model](../docs/promises.md) covers.

## What was measured

At `568e390d`, with a debug build on one machine whose 32 cores had a load of over 100. The data was on tmpfs, and a preloaded library made each sync take 2 ms.

| | |
|---|---|
| 100 power cuts, with `POWER_CUTS=25` and `POWER_SEED` from 2 to 5 for `audit/cases/run power_cuts_need_nobody` | None needed an operator. Reopening took 2.3 s at the median and 2.4 s at most, of which 2 s are for objections. The cuts dropped 258 writes of hosts and 289 of stations |
| Four more, so long that the crew had set. The hosts could still reach each other, and stations dialled only those in range | 1.4 to 1.6 s |
| The cases about closes, clients and upgrades, with their clients moved to stations | 49 kept their demands, and the one for O117 failed as it does at a terminal |
| A cluster made and run by `bf8c219`, with a busy session, an idle one and a closed one, and one recovery behind it | Both open sessions waited for an operator after the upgrade. Run again after O202's fix, `add-stations` and `seed-stations` reopened them, and the next power cut needed nobody |

## Left alone

- A station believes the keys of its cluster file and their successors, as a terminal does. Unlike a host, it does not start with an empty disk, an old file and a credential of a newer key.
- Records of closed sessions are never dropped. A close must outlast any backup, and session ids are random, so nothing shorter than a list of them can say which have ended.
  Cutting old records down to their ids would save only two thirds, and a restore needs the rest. So a station keeps one record for each session of its own site, in memory too. Only `create` and `restore` read them all.
- Damage to what the very last sync covered passes for a torn write if the power failed before the header reached the disk.
- A `write` that blocks, unlike a sync, holds the lock. The station is then `silent`, not `lagging`.
- A station has no `/metrics` or `/health`, and its directory's lock and owner file repeat a little of a host's.
- `keys new` followed by hosts and a terminal alone no longer serves. `--stations 0` does.
- The cases' power cuts drop unsynced contents, and not unsynced names of files.
