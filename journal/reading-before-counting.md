# Reading a disk before it counts

An acknowledgement needs two disks that can rebuild the session. After a power cut only one member loads at first, so the second disk was always one that nobody had read ([R2903](bugs/r2903-unread-base-counts-as-a-second-disk.md)).

| Option | Why not, or why |
|---|---|
| Count only members that have built a copy, and leave the order of loading | The second member loads once the backlog is served, and the backlog would wait for it. Only the limit of up to 4 s would end that |
| Have two members load at once | It doubles the replay that clients wait for. A follower with no memory for a copy never reads its base, so a session whose followers are both short of memory would stop for good |
| Read the base and the bundle without building a copy | Chosen. It needs no memory and no replay, and changes no message, so it works at version 6 too |

Only the last was built. The first guess was the second, until the followers without memory came up.

## Cost
Three sessions of 48 MiB on three hosts, all killed together. The time is from the hosts' start until all three have acknowledged an input. These were debug builds, on three shared cores of an overloaded machine, with the files in the page cache.

| | Five cuts, in seconds |
|---|---|
| Before | 1.25, 1.30, 1.32, 1.32, 1.50 |
| After | 1.41, 1.53, 1.63, 1.68, 1.69 |

`power_cuts_need_nobody` reopened within 2.2 s in each of its 8 cuts. A cold disk and hundreds of large sessions were not measured. There each host reads all its bases before service, where it read about a third, and a large base holds up the checks behind it.

## Left alone
- Both followers check, although one would do. Choosing one would need a wait for the case in which its base is the damaged one.
- Only the committed version's bundle is checked. A base from before an upgrade also needs the earlier one.
- The simulator's oracle still takes a rotten base for a sound one, and a dry run gives a check no time.
