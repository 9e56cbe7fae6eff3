# Silence at a site without stations

Such sites [no longer serve](no-sites-without-stations.md). This is how commands treated them while they did.

Stations fixed [O150](bugs/o150-silent-crew-loses-its-name.md), [O2](bugs/o2-documented-restore-loses-inputs.md), [O122](bugs/o122-restore-beside-a-resumed-original.md) and [R83](bugs/r83-given-up-close-ends-clients.md).
A site without them must go on serving, and had all four: its commands took a host's silence to mean that it held nothing.

## The rule
Commands already refused when silent hosts had not refilled a restarted station. A site without stations is the case in which no host ever has, so the fix for names was to delete its exception (`admin/src/names.rs`).
A plain close and `--accept-loss` ask the same question. Only the number differs: a crew needs two hosts to hide on, and a save or a tombstone needs one.

## Options
| Option | Outcome |
|---|---|
| Two silent hosts for every command | Rejected. The cases of O2 and R83 each need only one |
| Refuse the save that no source can log, and not the close | Rejected. A save is needed most when hosts are down, and a refused close costs only `--save` |
| Have the hosts refuse | Not built. The operator has surveyed every host anyway, and can name them |
| Refuse the close while any host near the site is silent | Chosen. It was once dropped, because some host of 1,600 is always silent. Such a cluster now has stations, and is not affected |

`--accept-loss` goes by whether any station has the session's mark, and not by whether the site has stations. Otherwise adding empty stations would lift the refusal.

## Left alone
- A fact whose every disk was emptied or put back is gone, and every host answers as if it had never been. That is a save whose only host returns empty, and a close whose tombstones were all rolled back.
- Hosts that the sky has taken out of reach are not waited for, as in a recovery's census. On a train, waiting would refuse these commands always.
- A save that a silent host gave before the site got its stations is not looked for afterwards.
