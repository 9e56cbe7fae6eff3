# Names, closes, owners and saves at stations

Stations keep a few facts of each session beside its mark. A close can then never be undone, a silent crew keeps its name, and a save or a change of owner is known even if every host that heard of it is gone.
[A session's life](../docs/life-cycle.md) has the rules.

## The problem

Only a session's own crew knew that it existed, had closed, had been saved or had given up its state. Five bugs came from that, and four of their files ended with two histories that no host could tell apart:

| Bug | The hosts could not tell |
|---|---|
| [O150](bugs/o150-silent-crew-loses-its-name.md) | A free name from one whose crew is silent |
| [R83](bugs/r83-given-up-close-ends-clients.md), [O122](bugs/o122-restore-beside-a-resumed-original.md) | Backups of an open session from those of one that was closed and restored |
| [O2](bugs/o2-documented-restore-loses-inputs.md) | A session that was never saved from one that was saved from a host which never returns |
| [R12](bugs/r12-false-reasons.md) | A session that has lost every disk from one that they never held |

Because a close could be given up, clients had learnt to doubt tombstones, and that was [R95](bugs/r95-cut-off-member-hides-a-close.md).

## Choices

Only the designs in bold were built. The others were ruled out by reasoning or by `crates/model/src/endings.rs`, and have no numbers.

| Question | Options |
|---|---|
| What does a station decide? | Requests such as "claim" and "release", each with its refusals, would need a rule for every order in which two stations can miss them. **One record whose fields only grow.** Anyone may repeat it, and the caller sees from the answer whether a rival was first. The station has two rules of its own: when to decline a close, and when to refuse notes |
| When is a close recorded? | Afterwards, holding back everything that shows it: followers' statuses and tombstones would each need a gate. **Before it is logged.** One condition in the source does it. The price is that a station can have a close which the log lacks, so a log that has run its last turn may still finish closing |
| What happens to backups of a closed session? | Deleting them is what a tombstone does, but somebody put them back to get that state. **They stay, never run, and can be saved.** So a crew that was switched off during a forced close needs a second one |
| Where do facts travel? | Messages of their own would need rounds, to be sure that they were read after a grant. **In the record that every answer carries.** A source then sends only what a station lacks, and nothing periodic. But each write of a mark now includes the name and the crew |
| Are names for a site or for the cluster? | For a site would need nothing from other sites, but `token NAME` would change its meaning. **For the cluster,** by writing at one's own site and then reading the others. A site whose stations are all down holds up creation elsewhere only if two of its hosts are silent too |
| When has a restarted station been refilled? | When every host has answered: never, in a fleet. After some seconds: that is O150 again. **It says which hosts have, and the operator adds those that answer now** |

## Wrong guesses

- **A save at one station would do, if it was repeated until all had it.** The model refuted that. A close needs only one station too, and it can be the other. Closing must work with one station down, so the save takes the burden.
- **An empty disk means a new site.** A station that is emptied while a crew is silent would then call its name free. But waiting for every host would stop the first `create` of a cluster that is only partly started.
  So hosts remember one session of each site for the next station. If every host that answers has restarted too, nobody can tell.
- **Facts could simply be synced like grants.** A station passes no client's message while such a sync is under way, and the crew is a fact that changes at every handover. That would have put a sync into each pause. It was found by reading.
  The crew is now written late like a mark, and no fact holds up clients' messages.
- **Whoever sees a namesake can withdraw at once.** Of four creations that raced, all failed in two runs under load: the winner saw a loser that had yet to withdraw. It now waits up to 2 s for that.
- **A forced close that every station has could exit with 0.** Its data may still be on a majority of the crew, and the documented status for that is 1. It stays 1, and the output says that the close is final.
- **Stations would replace the search for owners through tombstones.** A site without stations still restores, and tombstones are what refills a station. So the search stays. What has gone, where there are stations, is the need for a closed session's hosts to answer.

## Rejections

A restore must not call an effect that an earlier owner had rejected. Two guesses stood in for a lost record: asking the service for its position after a forced close, and a search over possible rejections after a recovery. Both are deleted.

Stations could keep the rejections themselves, but those are up to 4 KiB in a record that is written with every mark. They keep one number, that of the last rejected effect. It proves the usual case, in which there was none.
If there was one and its log is lost, the restore still needs its flag. A rejection now costs a round trip to the ground and a sync before the next call.

A session that has given up its state no longer asks its service after a recovery. That gives up one defence: if its crew's disks and both stations' go back, and only the service has seen more, nobody objects.

## Noticed and left alone

- A tombstone does not name its site, so a station is refilled with the closes of every site whose tombstones pass over it, and keeps them for good. The next format should add the site.
- Marks and facts share one stored record. If a station's writes ever matter, write the mark alone.
- A host whose own data is `recovering` asks no station, so backups of a closed session say `closed` only once their crew has re-formed.
- The clients of a session that was closed in order hear that only from tombstones, and so only while those are in range. The stations could tell them.
- Hosts' memory of unlogged saves (`node/saves.rs`), the operator's `ID.saved` file, tombstone repair, and most of `admin/src/owner.rs` are needed only where a site has no station. They can go when that is no longer supported.
