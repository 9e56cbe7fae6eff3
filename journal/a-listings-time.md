# A listing's time, and who may drop kept names

## The problem
A listing reads the stations, then the names that hosts keep, then the stations again for those names' closes, and then the hosts again. One deadline of 5 s covered all four steps.
A call that had no time looked like a silent peer, so slow stations made sound hosts silent and closed sessions open ([O3340](bugs/o3340-kept-names-use-up-a-listings-time.md)).

## Options
Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Count a kept name only if a station has answered | A site whose stations are silent would lose the names that keepers are there for |
| Keep a host's first answer if the second survey fails | The keepers' read would still have no time, and a name would be hidden in silence |
| No deadline after the first step | A host that hangs just after it has answered would cost a call's timeout, which is 30 s |
| One request with every site's names, to every station | Its bytes grow with the square of the sites |
| One round, with each site's own names, to stations that have just answered. The last three steps get 5 s of their own | Chosen. The number of rounds no longer depends on the number of sites |

## Left alone
`read_records` still repairs stations one after another, within the first deadline. It does so only for a station that lacks what another has.

## The API's credential and kept names
That credential may add, replace and drop kept names, and api.md did not say so. The document was wrong, and the hosts were left as they are.

- A host cannot check a drop, since only stations know of a close.
- In a cluster where only the API creates sessions, only the API ever drops names. Without that right each keeper would fill up at 32,768 names and keep no more.
- The credential can already take any free name and close any session. A dropped name matters only if all of a site's stations are also put back while that crew is silent.
