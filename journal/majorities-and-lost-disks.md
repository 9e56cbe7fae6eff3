# Majorities of hosts, and disks that forget

A change of the configuration is confirmed by a majority, and later commands find it by asking a majority. One emptied or old disk in the overlap broke that ([S230](bugs/s230-emptied-host-in-a-majority.md)).

## Empty disks
| Option | Outcome |
|---|---|
| No restarted host counts until it has heard from half of the hosts | Rejected. It covers old disks too, but after a power cut with one dead host nobody could ever count again |
| The operator marks the hosts that confirm a change, and unmarked ones do not count | Rejected. An emptied host and one that missed the first change look like a new cluster |
| Catch up from the three neighbours | Rejected. Of seven hosts, all three can be outside the majority |
| Neighbours remember each host's first disk, and a host on another catches up from half of the hosts | Chosen |

Half is enough, because the hosts that are left are then no majority. The host also takes on its peers' reserved layout and announced retirement, which were promises too.
It asks by itself, and not at the next command: by then another host may have died. At 16 hosts a second, 800 would take 50 s. That was not measured.

At first two neighbours had to agree that a start was the first. Two existing cases then failed, in which most hosts of a new cluster stop as soon as they have started, and the rest must still count.

## Old disks, and retiring without a majority
An old disk looks like a restart, so hosts alone cannot help. Stations already stored the configuration, and now give it back.

At first they passed on every version. Six cases could then no longer be set up. They part operators by stopping one group of hosts and starting another, and the stations carried unconfirmed changes across.
That was also worse for users: a change that two hosts of five had taken got the majority's next `apply` refused.
So a station passes on a version only once a command has told it to, which `apply` and `revoke` do on success, and `retire` always. It also passes on whatever it starts with, which saves storing that fact.

Making a confirmation need a station was rejected, since revoking dead stations would then never be confirmed. Since [S901](bugs/s901-confirmed-change-is-dropped.md) a bare majority needs one, which also narrows the first point below.

## Left alone
- An old disk still costs a confirmed change if every other host and station that has it is silent. So does an emptied one, if the only neighbours that answer have never known it, or have been emptied too. Both look exactly like histories in which the command must work.
- A host with an old disk answers operators before a station has reached it, which takes about a second. A command waits longer than that for the silent hosts, but nothing enforces the order.
- A host that starts with a file that was never signed counts at once, until a peer says that it had another disk.
