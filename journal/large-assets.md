# Large assets

Assets of over 8 MiB are cut into parts of 4 MiB, each stored and fetched exactly as a bundle is. A host reads them into memory once, checked, and all copies and workers share that.

## The problem

A bundle was one blob of at most 64 MiB, sent in one message and read whole from the disk for every copy that was built. ResNet-50's weights are 102 MB. Raising the limit would have meant a message of 2 GiB that starts again when
a host sets, and the whole model sent again for each change to the code.

Only the chosen designs were built. The others were rejected by the arguments below.

## On disk and on the links

| Option | |
|---|---|
| One file for each asset | It needs streamed uploads, downloads and transfers, offsets to resume from, and a hash tree to check less than the whole. One rotten sector costs 2 GiB, and a crew with one on each disk has lost the app |
| **Parts, kept as bundles** | Chosen. The store, the transfer and the sweep needed no new kind of thing. A broken transfer carries on, each part can come from another peer, and three damaged disks mend each other (`large_assets:are_repaired`) |
| Parts cut by content | It would share more when bytes are inserted. Retraining changes every byte of a model, so it would rarely pay |

A file of over 8 MiB starts its own parts, so that it is shared whatever else changes. Smaller ones are joined, or 20,000 map tiles would be 20,000 files and round trips.

The host says which parts it lacks, in answer to the bundle, and takes the bundle only when it has them. So the operator's client need not understand bundles, and no founder has half an app.

## In memory

| Option | |
|---|---|
| Map the files | The kernel could evict what is not read. But a page that rots and is read again gives wrong bytes, and a job's result is never replayed, so nothing would notice. A read error would be a SIGBUS for every session on the host |
| Read and check a block on each call | Correct, and it takes no memory. But `asset_read` could then wait for a disk or a peer, or fail, in the middle of a turn. After a failover the model would load at the disk's speed |
| **Read all of it when the first copy is built** | Chosen. Reads cannot fail or wait, no host call changed, and a running host can write a lost part back. It costs each of a crew's hosts the assets' size, even one that never reads them |

That memory is charged to the host once. The cache of eight compiled programs would have pinned 16 GiB, so a program with large assets leaves it after a minute, or at once if another app needs the room.
That minute first counted from the last time that the program was asked for. An upgrade whose followers took longer to fetch their assets would have had its source compile the app again in the middle of a turn, so it now counts from the last use.

## At the limit

One run with 2,047 MiB of random bytes: a debug build, three hosts on one disk, and a load of about 60 on 32 cores.

| | | What limits it |
|---|---|---|
| An upgrade to that app, until it runs | 40.5 s | One part for each round trip to the source, and then the followers' fetches |
| An emptied host is whole again | 15.4 s, or 1.1 Gbit/s | Paced and synced writes. A laser link would need 6.9 s |
| All three restart, until the session serves | 4.3 s | Reading 6 GiB from the one disk |
| Resident memory of each host | 2,215 to 2,257 MiB | |

## Bringing it into the release

This was first built in [commit `b38d524f`](unreleased/README.md), and the figures above are from there. They were not measured again. Fixes that had been made meanwhile changed four things.

- A part is fetched as a bundle is: a peer that sends nothing for 2 s is asked again last. That peer also goes last for the app's other parts, or 512 parts would each wait for it.
- A read that fails for want of file descriptors or memory does not make a part count as lost.
- A save of what a recovery left out links the parts ([H1961](bugs/h1961-left-out-saves-copy-assets.md)). If it cannot read the bundle, it does not know the parts, and they must come from the app's own files.
- Room for assets allows for what upgrades have borrowed ([T903](bugs/t903-upgrade-passes-the-memory-limit.md)).

Keeping a deployed app on only 16 hosts was left behind.

## Left alone

- `statite deploy` sends every part to every host: 3.4 TB for 2 GiB and 1,600 hosts. `session create --app DIRECTORY` sends it to three. Hosts could pass a deployment on.
- Parts go before bases to the same host, and placement books no capacity for them. They are not striped over thin links.
- Admission does not know the assets' size. A host with no room in its memory or [on its disk](bugs/h1960-assets-fill-every-disk.md) accepts, fails to build its copy, and is then replaced.
- Each cell of a host has its own copy.
- A save that fails part-way copies the assets again.
