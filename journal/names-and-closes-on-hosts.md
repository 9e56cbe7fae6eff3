# Keeping names and closes on hosts

## The problem
A session's name and its close were on its crew and its site's stations, and nowhere else. If the stations are put back while the crew is silent, a name is given away ([O2773](bugs/o2773-old-stations-give-a-name-away.md)), or a closed session serves again ([O2778](bugs/o2778-old-stations-and-hosts-undo-a-close.md), and the limit of [O1405](bugs/o1405-emptied-stations-forget-a-forced-close.md)).
Waiting for every host that could know is no cure, since some are always dead ([O2380](bugs/o2380-dead-satellites-and-restarted-stations.md)).

## What wider storage can do
| Bug | Who could have been told, and then answers | So |
|---|---|---|
| O2773 | Three hosts that run throughout | Storing the name on them is enough |
| O1405 | Four hosts that run throughout | Storing the close on them is enough, if a restarted station reads it before it notes or grants anything |
| O2778 | Nobody. Of six hosts, three are put back and three are down. Both stations are put back | No storage helps. Those who answer have the same bytes as after a power cut with three dead hosts |

So O2778's case needs a wait: a recovery that is not [witnessed](witnessed-recoveries.md) must hear from a majority of the hosts that keep closes. That is no wait for any one dead host. But promise 17 would lose every general power cut after which half of those stay down.

## The first design
A few *keepers* for each site would store every name and close, a majority of them would confirm each, and a station would read a majority before it ended its doubt. That was not built. Keepers' facts would have to be handed on as hosts change, reads would have to be relayed to hosts out of range, and a creation would wait for a majority of particular hosts.

## What was built
**Names** (`admin/src/keepers.rs`). A creation gives its name and founders to three answering hosts outside the crew, in the order of a hash of the site and the host. While any host is silent, a command reads the first twelve that answer.

- A kept name counts only if no station has its close, and most of its last crew are silent. So keepers need not hear of closes, and a dead crew holds up one name and no other.
- It does not count where silent hosts already stop a command, which then says to start or revoke them.
- A keeper answers before it has stored the name, so a hung disk delays no creation.
- Each time that a keeper has 256 more names, the command drops those that the stations have as closed.
- Nothing is written back to the stations, so a wrong keeper changes no record.

**Forced closes** (`node/polls.rs`). Stations already tell every host in reach of the forced closes that have left no tombstone. A host now remembers the last 64, and lists them to a station that has started. So they stay over the site as hosts come and go. The crew is stopped, and keeps its data.

## What failed
For a plain close, the source sent its tombstone to three more hosts. That took five lines, since censuses and restarted stations already look for tombstones, and O2778's case passed once it had a seventh host.
But a crew that finds a tombstone deletes itself. Backups of a closed session would have been deleted as they started, where today they are kept to be saved. Five stories failed, and it was taken back.

What would do is a stored record that only stations are told of, as with the forced closes. Hosts have no such record yet.

## Left
- Sessions from before the raise have no keeper, nor have any in a cluster of three.
- Names are not handed on when their keepers are removed or emptied.
- Hosts forget forced closes when they restart, and a station does not wait for their lists.
