Fixed. **O1542: once every station has been emptied, a crew that set without handing over loses its session's name.**

- **Promise.** docs/sessions.md: no two open sessions share a name, and `session list` exits with 1 if its list may be incomplete.
- **Trigger.** A crew goes out of reach under unbroken cover, without having handed its session over. Both stations then get new disks and `--init`.
- **Harm.** `list` is empty and exits with 0, and `create` gives the name to a new, empty session.
- **Cause.** `Operator::unheard` counted a host that is out of reach only if it passed before a gap in the cover. This was the last form of O150, which stations hide only while they have their records.

Found by the second reader of the replaced tests, in giving O150's case emptied stations.

## Fix
A station that starts on an empty or damaged directory keeps the file `records-lost`. While it does, its answers say that it may lack sessions, and every host that passed in the last orbit and is out of reach counts as silent.
The file goes when the station has synced a copy of one that has lost nothing, or has run for an orbit.

| Option | Why not |
|---|---|
| Always count those hosts (`a321bc4b`) | `create` refused any name for up to 100 minutes after a plain restart of both stations |
| Count them for an orbit after `--init` | It misses damaged disks, stations that replace revoked ones, and a directory that is prepared long before it is used. It also refuses names after disks are replaced one at a time, which loses nothing |
| Count them after any start on an empty directory | A new cluster would refuse its first name |

So an empty directory counts only with a sign that the site is not new: `--init` without `--new-site`, a revoked station, or a host that has heard of one of the site's sessions.

The first version missed one way to replace both stations, which a second reader found. Two are added while the dead ones are still listed. Neither had such a sign, so each took the other for one that had lost nothing, and both dropped the file before the revocations.
An added station now vouches for another only if it is its site's first, or has itself dropped the file.

## Cost
In a sky whose hosts go out of reach, names are refused for up to an orbit after every station has lost its disk, unless `--name-is-unused` is given. A restart within that orbit begins it again.

## What is left
Stations that are all put back from backups look like restarted ones. Stations that are all emptied and not initialised, beside hosts that have never heard of a session, look like a new site's. Either can still miss such a crew.

## Test
`audit/cases/run O1542` has the bug, and three histories that must refuse no name. The station's rules have three unit tests.
